# 3685: Beside a lost shard, creating a table with `max_rows` timed out

**Found by** the tester of known limits. It came with [3393](3393-memory-was-reserved-twice.md).

**Cause.** The catalog declined to reserve memory while nobody knew a shard's size. That takes seconds while a shard loads, but lasts until `recover` if it is lost.

**Fix.** Such a shard counts as the fullest of the others, scaled to its range. To count it as empty would give away the room that `recover` needs. If no shard has a size, the request still waits.

**Test.** `test_tables_beside_a_lost_shard.py`.
