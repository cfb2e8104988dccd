# 0446: A checkpoint held three times the rows that its node might

**How it showed.** Tables of 95 MiB replaced each other while one checkpoint was written. The node never took over 132 MiB, and each start took 404.

**Cause.** A checkpoint holds each table as of another moment, and a start loads all before it replays the drops.

**Fix.** A draft notes the most that each table has taken since it began. Once the sum is an eighth over the most that all took at one time, it is given up, and a new one begins. A mere drop does not cause that.

**Cost.** Tables that keep replacing each other put checkpoints off, until the log's growth hurries one.

**Test.** `test_a_node_starts_within_its_memory_limit_after_tables_have_taken_turns`.

**Attacked.** By reading only. Tables that keep replacing each other can put off a hurried checkpoint too, but a full log stops the pushes, and then no table grows and the draft ends.
Runs then found that memory mode has no such end: see [817](0817-checkpoints-put-off-for-good.md).
