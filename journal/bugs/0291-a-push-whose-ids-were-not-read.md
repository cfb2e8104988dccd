# 0291: A push of more IDs than a node can hold kept most of its rows for only 12 s

**How it showed.** With `expire_after=40`, such a push came 35 s after a row's last, and was refused. The row was gone well before another 40 s had passed.

**Cause.** The node keeps only the first IDs of such a push ([151](0151-expiry-and-pushes-that-are-too-large.md)). For the others the leader held the age for 12 s, and only in its own memory.

**Fix.** The leader logs `KeepAll` before the refusal. The shard goes on aging, and sweeps nothing until the longest lifetime of its tables has passed. That is part of its state, so it outlasts leaders and restarts.

**Test.** The story `a_row_outlives_a_push_whose_ids_were_not_read`.

**Cost.** After one push of over two million IDs for a shard, its idle rows take their memory for up to a lifetime longer. There is a new kind of entry, and a new field at the end of a checkpoint's head.

**Attacked.** A second reader read the state back with each combination of its tails, and with none (`a_state_reads_back_with_each_tail_and_with_none`). Three nodes of 0.2.0 with a writer and expiring rows were
upgraded in both durabilities, and started once more. Rows and positions were right, idle rows expired, and the replicas agreed.
