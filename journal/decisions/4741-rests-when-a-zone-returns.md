# 4741: Leaders rest when a zone returns (not merged)

> **Superseded** by [4900](4900-a-replay-gets-the-spare-time.md). Leaders pace a replay, share the leads, and do not rest for a straggler that gains.

**The problem.** [Among 152 servers](../measurements/4740-the-full-shape-on-256-machines.md) at half the reference, a zone was cut off for two minutes. The backlog stayed at about 0.3 s.
Once the zone returned, it grew to 20 s of the reference's work. Pushes took up to 50 s and steps waited up to 20 s. The cluster was healthy 137 s after the return. No step failed.

**The cause.** Leaders logged "congested; taking fewer pushes for a while" 62 times. In one set the returning replicas replayed the log at 230 entries a second, where 89 pushes were due.
Their answers came late, so the leader took its own link for the limit, and rested for them (`crates/replica/src/grants/stragglers.rs`). It saved 35 pushes a second for a minute, and was only 77% busy.
The rests are meant for a follower that would otherwise never catch up. On 12 servers the log had been trimmed, the replicas were copied, and the backlog reached only 1.2 s.

**[The patch](../patches/4741-no-rest-for-a-brisk-straggler.patch)** begins no rests for a straggler that gained at least one entry for every four that it took in the last period.

**It was not enough.** These are single runs on different machines, with other changes between them.

| | without | with the patch |
|---|--:|--:|
| times that a leader began to rest | 62 | 5 |
| sets of 51 with a mean backlog over 1 s | 15 | 3 |
| the longest step wait, and push | 20 s, 50 s | 5 s, 36 s |
| healthy after the return | 137 s | 179 s |
| backlog two minutes after the return | none | 25 s |

We had guessed that the rests were the whole cause. In the two worst sets, one node led three shards and fed all their replay. It was up to 97 to 100% busy, while its partner was about 55% busy and led one shard or none.
One of those sets had taken a fourth shard after an earlier loss, and was still behind when the window closed. So the next things to try are even leads between the two who stay,
a follower as the source of the replay, and a copy where that is cheaper. None was tried. Two readings of `status`, within 10 and 25 s of the return, also called some shards unavailable, though no step failed.

**Why it is not merged.** The story `the_pace_of_a_brownout_is_not_kept_for_a_follower_that_returned_during_it` fails with it. It first asserts that the leader waits, which it then no longer does.
Whether the story or the rule is wrong was not looked into, since no time was left. The libraries' tests and a sixteenth of the simulator's seeds passed. The other stories were stopped before all had run, with no further failure.
