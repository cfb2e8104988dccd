# 0095: Which rules on slow nodes could go

**Problem.** Flow control and slow nodes were to take about half of 2,700 lines. They did not shrink in the redesign.

**Method.** Each rule that could be switched off alone was, and the stories were run.

| rule | without it | |
|---|---|---|
| a new leader's time of grace | all pass | **gone** (949e6a0) |
| a slow winner of an election hands over at once | all pass | **gone** |
| the watch on closed connections | covered by [offering again](0094-overload-is-not-slowness.md) | **gone** |
| a second's wait while most voters are slow | a leader is blamed for its followers, in `a_follower_that_answers_is_sent_from_memory…` | stays |
| a follower counts entries that have not come, and those that it dropped | the same story, for each | stay |
| a node's worst delay fades only while no leader is held up | `the_node_that_leads_the_most_stays…`, in one of the three states of the code that were tried | stays |
| one prompt heir is enough | `of_two_nodes_with_narrow_uplinks_neither_keeps_a_shard` | stays |
| far away, only trailing the best follower counts | `distance_is_no_reason_to_hold_pushes_back` | stays |
| a straggler that was slow before the congestion is not waited for | `a_follower_that_was_too_slow_before…` | stays |

The pace of copies, a follower's room and the client's backoff were not tried. They answer measurements on real disks, links and crowds that no story repeats.
Stalls are about repairs, and nothing else does their work.

**The target is missed.** Without their unit tests, these files had 2,089 lines at 09de470, and have 2,240 now: `grants/`, `link/delay.rs` and `effort.rs`,
`consensus/complaints.rs`, `voters.rs` and `stalls.rs`, `group/handover.rs` and `stragglers.rs`, `transfer/pace.rs`, and the client's `window.rs`, `lag.rs`,
`backpressure.rs` and `budget.rs`. The two rules were 29 lines. Saturation, offering again and joint offers added more. Half is not to be had by leaving rules out, since
nearly each has a story that fails without it. It would take a different design.

**Guessed wrong.** That three more rules could go, because the stories about slow leaders passed without them. Two were needed by a story about stragglers,
and the third by one that had passed by luck.

**Names.** Each wait that scaled with `peer_patience` is a field of `Limits`. The simulator scales them together, so no seed changed. Its `Witness` is now the `Referee`.
No file stopped extending `Replica`: the state of those that concern slow nodes is in parts already, and what is left in them is wiring.
