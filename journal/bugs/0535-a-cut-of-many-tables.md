# 0535: A snapshot of many tables took memory for good

**How it showed.** One snapshot of 1,000 idle tables on 64 shards took a node from 84 to 213 MiB, where it stayed. With 2,000 on 128, the snapshot was given up though no row had changed.

**Cause.** A cut gave every table of every replica an empty index, in a map that kept its 2 KB when it was emptied.

**Fix.** A cut is a list of tables and a cursor, once for each replica (`table/cut.rs`). A stripe hears of it only with its first changed row, and what it then takes is counted, and freed whole.

**Cost.** A push looks each of its tables up in the cuts that are open.

**Test.** `test_a_snapshot_of_many_tables_is_not_given_up_while_no_row_changes`, and `test_a_snapshot_of_many_tables_leaves_the_node_taking_pushes`. The latter made 1,500 tables, which the catalog now refuses on that node.
It makes 1,000, on 16 shards, since 64 took minutes on a busy machine. Those would stay under the limit anyway. So it also demands that the snapshot succeed, and leave the node at most 16 MiB larger, half of what the bug took.

**Attacked.** The replaced test was run on the program from before the fix, and fails there (31 to 63 MiB). It demands more than the old one, on a smaller load.
