# 0161: Table definitions killed every node, and again at every start

**How it showed.** A train token sent 1,000 creations with 2²⁶ `candidates` at once, in 40 KB. Every node aborted when Linux refused it more
mappings, and again whenever it replayed its log, before anything could be dropped. A single such table and one small push took
nodes with a limit of 1 GiB to 1,580 MiB.

**The cause.** The catalog's leader asked only whether its own node was full already. Each replica then allocated all counts as it applied
the definition.

**The fix** has two parts.

- **The catalog judges a creation, and a restore's `Begin`, as it applies it** (`catalog/table_room.rs`), so all earlier ones count. All empty
  tables, times a node's replicas, must fit into what that node's rows may take. A new table's counts must also leave half of that.
  The rule holds for a new kind of entry, `AddTables`. An entry of 0.2.0 is applied as it always was, so a replay loses no table, and
  replicas agree wherever their checkpoints are. Deltas carry only changes that were made.
- **Counts are allocated 4 KiB at a time, when first written.** They take no mapping of their own, so that number needs no rule, and a folder of 0.2.0
  with such tables starts. They still count in full against the limit, so such a cluster serves pulls, and refuses pushes until the tables are dropped.

The rule does not look at the rows that nodes hold, which the map does not know. [The catalog's leader does](0272-counts-beside-the-rows.md).

**Tests,** in `test_table_room.py`: `test_no_table_definitions_crash_the_nodes_at_every_start`,
`test_creating_tables_whose_counts_do_not_fit_crashes_no_node_then_or_at_a_restart`,
`test_a_table_whose_counts_do_not_fit_takes_no_node_past_its_memory_limit`, `test_of_creations_that_arrive_together_only_those_that_fit_are_made`,
`test_a_restore_stages_no_tables_that_do_not_fit`, and `test_a_folder_whose_tables_killed_the_last_release_starts_and_they_can_be_dropped`, on a
folder that 0.2.0 wrote and died of.

**Cost.** A new kind of entry, which 0.2.0 cannot read. Counts of over half of the rows' memory were accepted, and now are not. One
small node can get a table refused. Counting an ID follows one more pointer, which was not measured.

**Attacked.** A second reader created the largest table that the rule allows on a node of 8 GiB that was nearly full, and pushed to it at once. See [272](0272-counts-beside-the-rows.md).
