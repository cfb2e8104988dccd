# 0638: No random seed waited for memory

**How it showed.** The simulator's overdraft had no bound. So no seed had a push weighed or promised room, or a replica wait for it.

**Fix.** A quarter of the seeds have an overdraft of at most 20 KB, which matters once a fault limits a node. A tenth have shares of at most 35 KB that differ between nodes, with `--lasting` too. There no push may be refused or held for long, since memory is ample.
A group can now wait for a replica that has no room, so at the end of such a seed the operator may raise a limit by an orderly stop, where a crash is not allowed.

**Not covered.** No node of `--lasting` is full, because a full voter is meant to have its shards refuse pushes.

**Test.** The seeds reach "batch weighed", "push wants more than its shard's share" and "replica without room for its log takes a copy".
