# 0442: A voter that was away returned past its memory limit

**How it showed.** While a node of 256 MiB was down, two larger ones took 500 MiB of rows. It returned, and took 520.

**Cause.** A silent voter holds no push back, which is right, since a majority is enough. But nothing held back a voter that caught up.

**Fix.** Every replica takes the memory for an entry or a piece before its rows get it: in its group, in a copy, in a replay and in a load. If the worst case does not fit, the entry is looked up in the rows. If it then does not fit
either, the replica waits. After 2 s it takes no more entries, logs why, and its node counts as full. Since the log may lead through more rows than are left, it then takes a copy, as soon as it hears of a committed entry that it lacks.

**Cost.** Such a replica serves nothing, so its shard has none to spare. A node whose limit was lowered far below its rows used to pass the limit, and now waits for a higher one.

**Test.** `test_a_voter_that_was_away_does_not_return_past_its_memory_limit`, and the scenario `outgrown-node`. Planted: `entry-applied-without-room`.

**Attacked.** By running. A replica that waited while it loaded stopped its shards' pushes for good, and now takes a copy ([635](0635-a-node-that-could-not-load.md)). A retiring one waited though it had room ([636](0636-a-retiring-replica-was-never-measured.md)).
