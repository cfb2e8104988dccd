# 0444: Large entries on many shards took a node past its limit

**How it showed.** A node of 256 MiB that had missed one entry of 14 MiB on each of 60 shards took up to 338 MiB as it caught up. With one node paused, pushes of 15 MB to each of six shards took the others to 295.

**Cause.** Each replica could take one append of any size, and read back and keep four runs of any size, all at once. Runs were kept for a replica that did not answer.

**Fix.** Appends that are larger than a replica's backlog share one bound, and are dropped beyond it. Replicas stand in line to read back, while the node holds less than its reserve in such runs (`replica/buffers.rs`).
Runs are kept only for replicas that answer, and all are let go if the line stands still for an election timeout.

**Cost.** A dropped append is sent again, so catching up on large entries takes longer on a small node.

**Test.** `test_a_node_that_catches_up_on_large_entries_stays_within_its_memory_limit`, `test_equal_nodes_keep_their_limit_under_wide_pushes`.

**Attacked.** By reading, and by running its tests again, which are as strict as they were. Nothing came of it.
