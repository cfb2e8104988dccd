# 3760: The simulator missed a zone that a late announcement tipped

**Found by** seed 238 of `--evictions`. The fault was in the simulator's check, not in the server.

**How it showed.** One grace period and 60 s after the faults, the map still held the destroyed n4 to be active.

**Cause.** The check allows ten grace periods if most of a zone is destroyed, as docs/operations.md does, and otherwise one. It chose once, by the map at the end of the faults (23.0 s).
That map lacked n7, which had been added at 21.5 s and destroyed at 22.5 s, before a leader of the catalog had admitted it. The network held its last messages until 25.9 s, and it joined then.
With n4 and n7 silent, most of their zone was, so the catalog rightly waited. It gave n4 up at 92.0 s, ten grace periods into its silence. The check had ended at 90.0 s.

The recent changes to absent zones (3620, 3621) were suspected first, but the wait has just its documented length. The server cannot tell a delayed announcement from that of a node which dies right after it.

**Fix.** The check also takes a zone's bounds if a destroyed node becomes active in the map during the wait, and most of a zone is then destroyed.
Both bounds, for the zone's votes and for its rebuild, count from the start of the wait. Every other run keeps its deadlines.

**Cost.** None for users. Such a run now gets ten grace periods instead of one, as it would have if the announcement had come in time.

**Test.** That seed, which fails without the fix.
