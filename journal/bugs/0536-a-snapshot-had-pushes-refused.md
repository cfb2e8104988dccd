# 0536: A snapshot had pushes refused

**How it showed.** Steps that touched all rows, just after a cut, took nodes of 512 MiB to 520. Six of 24 pushes were refused, though they needed no new row.

**Cause.** Old rows were put aside without bound, and measured a tick or two later.

**Fix.** A node's cuts share one room, which each tick sets. A stripe asks it before every 256 IDs, on its own thread, and a cut that gets nothing is lost there and then. A scan that comes before the next measure is told so.
Cuts also go when the process nears its limit by the kernel's measure, and a process is not called full until they have gone.
To charge the worst case before each entry, as [440](0440-new-rows-were-counted-too-late.md) does for rows, would give snapshots up for hot rows that were put aside long ago.

**Cost.** A few atomic operations for 256 IDs, during a snapshot. Of two snapshots, the one that asks is lost, which need not be the larger. While cuts hold memory, a full process refuses pushes a look or two later.

**Test.** `test_a_snapshot_has_no_push_refused_when_one_step_touches_most_rows`, `a_cut_is_lost_before_it_outgrows_its_room`. Planted: `cut-outgrows-its-room`.

**Attacked.** Four clients took twelve snapshots at once under a writer's steps, with ample memory and with so little that most were given up. No push was refused. Each that succeeded restored to one step on each shard, and replayed batches counted once.
