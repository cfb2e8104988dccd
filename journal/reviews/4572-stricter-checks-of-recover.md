# 4572: The simulator's checks of `recover` are strict again

[4450](4450-a-second-reading.md) listed what the simulator had stopped checking when it began to run the command's own loop.

| Check | Was | Now |
|---|---|---|
| A run that fails | Three errors were always excused, with up to four runs. | After a plain disaster, only if a group may halt, since only a claim can spoil a run. |
| The plan after a crash | It was not checked. | It names no group that the first did not, unless one may halt. |
| Losses beside splits | All planned restarts were excused before the command began. | Each is excused when its order to begin is sent. One that undoes a split is excused with the catalog's, which may send workers back to the parent. |
| Alarms | Any `recover` excused all of them for good. | Only those of a group that was given an order, and of children. A rollback still excuses all, since it takes whole disks back. |

The last still excuses a needless alarm in the recovered group itself. Disasters beside splits still excuse the three errors, since faults go on during their runs.

A shard that is restarted only for its old disks ([4570](../decisions/4570-the-last-wrong-answers.md)) must lose nothing, unless the simulator knows it to be lost. Beside splits it does not know, and goes by the plan.
The first version did not excuse it there, and two seeds of 100 failed for pushes that the rollback had taken.

**A second reading of `recover_catalog_without_census`.** It applies only if over half of the nodes are destroyed and the catalog has not served for half a minute, and it excuses no lost push. That is right.
But it would have excused a catalog that was stuck for any other cause. It now also requires a replica of the catalog that does not trust its disk yet.

**A needless question.** The story `a_late_objection_keeps_the_newer_pushes_and_asks_for_another_recover` failed with one of its seeds, also before these changes.
A replica had been retired while its disk was unreadable. Once it could be read, it applied its whole log without noting how much was known to be committed, so its uncommitted end looked like a fork. It now notes that whenever it goes on retiring.
