# 5700: The last copy of a lost child's rows was erased with a replica of its parent

**Found by** the second tester of the operator's tools, in two ways.

**How it showed.** A node was down during a split, and the child's replicas were then destroyed. The node's disk had every push of both shards.
`recover` said that no node had the child's rows, and cut the replica down to the parent's range. Without any command, the returning node deleted it as soon as the parent's members had confirmed its last entry.

**Cause.** Every proof for erasing was about an entry of the shard's own log. A member that has the entry no longer has the rows that it has ceded since. `recover` filed each source only under its own shard.

**Fix.** See [5700](../decisions/5700-heirs-vouch-for-ceded-rows.md). A checkpoint that is wider than its shard's range holds up all that would erase the shard's files, until the heirs answer or the files are set aside.
`recover` starts a child that has no rows left from such files, and `purge` spares them.

**Tests.** `tests/recovery/test_rows_from_before_a_split.py`, and `crates/model/src/heirs.rs`.
