# 1520: A checkpoint says whether it is committed

> **Partly superseded** by [4220](4220-order-or-ask.md), which replaced the ranking of sources, and by [1551](1551-a-history-that-begins-in-doubt.md), which closed the case of the pull that shows too much.

**Problem.** Since entry 1370, every checkpoint gave way to a log of a later term, because it might be a retired replica's and count pushes
that were never committed. That gave up a defence. Three nodes went back to old disks and held some elections, and then one got its newer
folder back, of which only a checkpoint was usable. `recover` kept 3 pushes, though it listed that checkpoint with 203.

| option | verdict |
|---|---|
| Let the plan say what it passes over | It did so already, and `--yes` lost the pushes all the same. |
| Keep a retired replica's commit index | Exact, but it must outlast a restart, so the replica's record would change too. Not built. |
| One byte behind the checkpoint's head: "this replica was not retiring" | Chosen. Format 7 is new in this release anyway. |

Only a checkpoint without that byte gives way now. The same test keeps all 203 pushes (`test_recover_meanwhile.py`), and the story of the
deposed leader still passes.

**What remains.** A checkpoint of an older format, or of a retired replica, still loses to a later term after an unnoticed rollback. The plan then
says `LOSES`, and gives both counts.

## The pull that shows too much is inside the fault model

Entry 1370 left one case open: a new history serves pulls from its only replica, with the uncommitted end of that one's log. It looked as if that took
two disasters. It takes one lost disk. `what_a_pull_has_shown_outlasts_the_first_replica_of_a_new_history` forces a sound shard, wipes the
chosen node before a second replica is built, and recovers again. A row then lacks ten pushes that a pull had shown. None was acknowledged.

Cutting that end off is no fix, since a rolled-back minority can leave an acknowledged push on one disk alone. Pulls would have to wait for the rebuild
whenever there is such an end, also across a restart. That was not built, so it is a known issue.
