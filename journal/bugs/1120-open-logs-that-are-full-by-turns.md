# 1120: Open: logs that are full by turns send replicas from one copy into the next

**How it showed.** `memory-pressure` broke P15 on 3e2e1b9, with seed 490097 and a load of 127 to 168 on 32 cores. After two short pauses, two nodes made 15 copies in two minutes, and the cluster was still DEGRADED after 90 s.

**Cause.** The pauses are not needed, and no node is slow. Pushes get in as fast as checkpoints make room ([840](0840-memory-pressure-on-a-starved-machine.md)), so each node's log is full most of the time, but not at the same times.
A follower with a full log drops appends, and its shard goes on with the other. So the shards together take more than any one node can. The leader's small log and cache soon lack what a follower needs.

No rule waits for it. That of [038](../decisions/0038-congestion.md) needs a late majority and a follower that gains, and one with a full log stands still. That of [627](0627-a-follower-with-less-room.md) needs a follower with less room for entries.
By reading, no fix since 0.2.0 brought this: that drops such appends, trims its log and waits for equal followers by the same rules. The story was not run on it.

**Tried.** A leader lets no push in while a follower is behind, or says that it cannot write. It waits at most twice as long as its own log was full, and saves up no more than 4 s, so a slow node cannot set the pace.
It does not wait for one that has not advanced in 10 s, and the wait is no impasse. No message changes. In the simulator, with six shards, a pause of 3 s and then two minutes, on two seeds:

| | copies: without, with | seconds with all replicas fresh | new pushes saved |
|---|---|---|---|
| equal nodes | 74 and 77, 2 and 5 | 0, 21 and 34 | 4,100, 3,100 |
| the same with quicker rows | 179 and 224, 7 and 7 | 3 and 4, 38 and 47 | 11,300, 7,700 |
| one node's rows ten times slower | 18 and 22, 9 and 11 | 0, 0 | 3,200, 3,100 |

With it, equal nodes copied only for the pause. To wait only for a follower that is already behind left 14 to 27 copies. Five times the cache ended the repeated copies, but all replicas were still hardly ever fresh.

With the wait, about 3,500 ordinary seeds and 1,600 of `--lasting` passed before they were stopped for lack of time, and the other modes were not run. The scenario held once with the same seed, but with other faults and less full logs.
In a new story a follower behind a narrow link left the workers at least half their pace. But on one seed of four it was still 3,000 entries behind when the final healing ran out.

**Attacked.** By running, on top of [1026](1026-a-deaf-follower-held-up-every-push.md) and [1041](1041-distance-passed-for-slowness.md). The story's load ran for 40 s with one follower's disk slow, hung or full, its processor slow, or its links narrow, on three nodes and on five.
**The wait lets one follower stop a shard whose majority is sound.** A node has one log for all its shards. While one of them waits, the others keep the log full, so it earns time as fast as it spends it, and the bound of 4 s does not hold.

Two variants earn nothing while they wait: twice as long as the log was full, and eight times. The table is for the shard whose leader sends one follower only 200 bytes a second, on five nodes and four seeds.

| | its entries in 40 s | longest time without one | the story of this bug |
|---|---|---|---|
| no wait | 810 to 940 | 1.6 to 2.1 s | fails, with 33 copies |
| the wait | 20 to 230 | 14 to 33 s | passes |
| twice (one seed) | 360 | 1.2 s | fails, with 6 copies |
| eight times | 220 to 750 | 6 to 10 s | passes |

The last also saves 40% fewer pushes on three sound nodes. With the wait, one hung or full disk of three stopped four shards of six for 8 to 10 s, where those that it did not lead had stopped for 2 to 4 s (one seed).
The 2,000 seeds of `--lasting` pass with the wait, so they do not show this. The other modes and the other stories were not run again.

The failed healing is a matter of time. The simulator delivers what a narrow link has queued at the old rate, even after it is mended. That took 54 s of the 120 s allowed, and the follower had made up only part of its lag when they ran out.
Without the wait the queue took 31 s at most, and all of 20 seeds healed. Why the wait makes the queue longer was not found out.

**Fix.** None. Each wait that ends the copies lets one slow follower stop pushes for many seconds, which is worse than the bug. It also costs a quarter of the pushes or more just when they [wait too long already](1042-open-a-push-waits-behind-its-workers-backlog.md).

**Test.** `equal_nodes_whose_logs_are_full_by_turns_heal_and_need_no_more_copies` is expected to fail. It passed on its four seeds with that wait.
