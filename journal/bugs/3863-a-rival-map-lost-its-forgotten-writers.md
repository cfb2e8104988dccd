# 3863: `recover` undid a `forget_writer` that only a rival map had

**Found by** trying [a lead](../reviews/3860-what-came-of-the-leads.md).

**How it showed.** A writer was forgotten. The catalog and one shard went back to before that, and made fifty tables before the other nodes returned. After `recover`, the other shard was lost, and loaded from an older snapshot. The name then resumed from its old position, so a new job's first batches would be skipped.

**Cause.** The new catalog had the [tombstones](../decisions/3684-tombstones-in-the-map.md) of the map with the highest version alone.

**Fix.** The map in the orders also has the writers that any rival has forgotten. The versions of two lines cannot be compared, so they count as forgotten after both.
The tombstones of tables and nodes are still not merged: `recover` keeps the tables of both lines on purpose, and a node can be drained again.

**What remains.** A tombstone acts only on what `recover` loads. A shard whose own rollback nobody notices keeps its old positions, with its old rows. The first form of the test demanded more, and failed with the fix too.

**Test.** `test_a_writer_stays_forgotten_though_the_newest_map_is_of_another_line`.

**Cost.** Such a name is stopped on every shard that this run restarts, even if it has been used anew since. No format changes.
