# 2440: New seeds for release 0.4.0

**Problem.** The release was to have 50,000 new seeds in each of the simulator's 11 modes. **It got 74,077 of those 550,000.** Eleven failed, none with a wrong answer or a lost push.

## What ran

Each mode began at its own million, from 410,000,000 on, in the order below. The build of 91b2efcb had overflow checks but no debug assertions, and the others had both. The CPU time is that of 7c0df275.

| mode | CPU seconds a seed | 7c0df275 | d128a055 | 7836d52c | 91b2efcb | in all | failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| default | 0.26 | 2,600 | 2,800 | 800 | 671 | 6,871 | 0 |
| turnover | 0.23 | 2,600 | 2,800 | 800 | 0 | 6,200 | 0 |
| rollbacks | 0.33 | 2,600 | 2,800 | 800 | 0 | 6,200 | 0 |
| writers | 0.34 | 2,600 | 2,800 | 800 | 560 | 6,760 | 1 |
| lasting | 0.56 | 2,600 | 2,600 | 1,000 | 1,124 | 7,324 | 3 |
| removals | 0.18 | 2,600 | 2,600 | 1,000 | 0 | 6,200 | 0 |
| alterations | 0.37 | 2,400 | 2,800 | 1,000 | 510 | 6,710 | 4 |
| upgrades | 0.31 | 0 | 6,800 | 1,200 | 0 | 8,000 | 1 |
| evictions | 0.31 | 2,400 | 2,800 | 1,000 | 527 | 6,727 | 0 |
| splits | 1.01 | 2,400 | 1,800 | 1,600 | 1,377 | 7,177 | 1 |
| cuts | 0.96 | 2,400 | 800 | 1,600 | 1,108 | 5,908 | 1 |

The whole plan would take 67 core-hours, and the machine was saturated with other work. The profile is flat, but for whole reports that were built where only the replicas were wanted: 27% of a run with splits.
Without those, and with mimalloc, LTO, profile-guided optimization and the machine's own instructions, 15 seeds took 3.3 s in place of 5.1, 10.1 in place of 14.2 with splits, and 14.4 in place of 17.9 with cuts.
Those are single pairs on a busy machine, and no change was timed by itself. We had expected twice the speed. The first two changes were kept, and 100 fingerprints in each of those modes are unchanged.

## What failed

The first seed is an old one, which level 2 gave a new course. Each seed that is marked as fixed or corrected passes with that change.

| seed | cause | outcome |
|---|---|---|
| lasting 488 | One voter could not receive, and another needed a copy. After each lost parcel the copier turned to the deaf one, and waited ever longer. The shard was down for over 40 s. | **Fixed.** A repeated request skips such a voter. |
| lasting 414002335 | A worker could not hear the leader, and relayed through a slowed follower. That kept answering ever older probes, so it never seemed silent. | **Fixed.** The worker turns to a member that has answered all of them. |
| lasting 414001036 | A group was a voter short. Its leader promoted a third, and was cut off before the others knew. | The simulator is corrected, and excuses that too. |
| lasting 414001596 | [1027](../bugs/1027-open-a-relay-that-loses-answers.md) again: the answers to relayed pushes took a connection that stayed dead. | The simulator is corrected, and replaces that connection as real nodes do. |
| splits 419002237 | The referee forgot a child as soon as `recover` had a plan for it. Its parent then ceded to it. | The simulator is corrected. Our first version remembered the child for good, which a reader found too lenient. |
| alterations 416002677, 416003538, 416005353, 416006181 | Several new layouts a second kept restarting a copy. | A documented limit. Alterations now end during the final healing, but the second seed failed before that, so its kind can recur. |
| writers 413002166 | Four clients shared two sessions, on nodes so full that pushes went in one at a time. A resumed writer's session ended before the 30 doomed pushes ahead of its next had been refused. It saved a few batches in a minute. | **Open.** A real shard has up to 65,536 sessions. |
| upgrades 417007751 | A new node was given the map 0.15 s before `finalize`, and was not yet in it. It never reached level 2, and was given up. We infer that it ran the old release, which is rightly shut out, and which the simulated operator never replaces. | **Open,** and not confirmed. |
| cuts 420005362 | A child's fill took under three bequests a second, and had not ended after a minute. The node's log was 30 KB for seven groups, each of which wrote about four checkpoints a second. We infer that it was [kept to their pace](../decisions/1411-pushes-keep-to-the-pace-of-checkpoints.md). | **Open,** and not confirmed. |

That is one failure in about 7,000 seeds, so the rest of the plan would have found more.

## What the model of the split covers

[1841](../decisions/1841-a-split-is-a-handover-between-two-groups.md) ran five wide checks on a design that then changed. Of the design as it was built:

| check | result |
|---|---|
| a push and two disasters; two pushes and a disaster | They hold ([2060](../decisions/2060-recover-across-splits.md)). |
| the second process repeats the batch | It holds, in 5,089,401 states. |
| two children, two seals and two disasters | **Unfinished** after 16 CPU minutes and 3 GB. |
| a push, two children, two seals and a disaster | **Unfinished** after 30 CPU minutes and 15 GB. |
| a batch, a second writer and a disaster | **Unfinished** in 2060, and not run again. |

No state that the unfinished searches visited broke a promise. Whether a split can always end is judged only after a whole search, so for those three it is unchecked.
