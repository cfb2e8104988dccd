# 0060: Grants

> **Partly superseded** by [4340](4340-a-late-request-costs-the-same.md) and [4500](4500-grants-for-a-node.md). Unused credit now expires, and a node grants a whole step within one window.

**Problem.** A leader served pushes in order of arrival and declined what did not fit. Whoever had just been served pushed again, and the declined paused
ever longer ([042](0042-leeway.md)). In a story of eight equal workers at a small inbox, they had 6 to 90 pushes saved in 20 s. A small push waited behind all large ones.

**Choice.** Fair queueing by bytes, standing grants, and offers. The eight workers now get within about a quarter of each other, and 48 real clients had 17 to 23 pushes saved each. Beside seven heavy workers, whose
acknowledgements take 8 s, a light one's slowest takes 0.5 to 0.7 s. The proposal said "in order of asking", which is fair among equals but holds the small behind the large.

| was | became |
|---|---|
| `turns`, and the throttle's credit | `grants/inbox.rs` and `line.rs` |
| the throttle's window | `grants/pipe.rs`. It also makes room for a way that is longer than turns and syncs explain, up to 256 MiB. In its model it carries 4 GB/s with turns of 15 ms, and 1 GB/s over 100 ms |
| the throttle's count of a follower's appends | `grants/followers.rs`, unchanged but that it grows with the majority's room |
| the window's rules on age | a count of pushes ([059](0059-bounded-lag.md)) |
| `congestion`, and the rationing in `stragglers` | one rule in `grants/stragglers.rs`. A node rests after each fill of its logs, so no pace is measured, remembered or shared out |
| the followers' backlog | stays. Holding back confirmations is how a follower grants, and dropping appends bounds its memory |
| `leeway` | stays. An offer that waits looks like one that is lost, so the leader must still say how long its line is |
| the pause after `Busy` | stays, for a leader that has no room even for offers. It now ends at any progress |
| `copy_pace` | stays. A copier already asks for one piece at a time; the pace is for a link that it shares with pulls, which no queue of ours sees |

The code did not get shorter: offers and the fair line are new, and three of the old parts stayed.

**What failed.**

- *A round trip measured only while the pipe is nearly empty.* When the way grew longer, the room stuck far below it. Now each cycle begins with less room.
- *Shrinking the room for any long delay,* and not only for long syncs. With that and a tight room for followers, copies over narrow links did not end.
- *A follower's room in bytes* ("Let confirmations grant the room in a leader's log and to each follower"). It was taken back when stories of slowed CPUs failed, but they
  failed without it too, so it may deserve another try.
- *Sharing grants among the sessions with something at the leader.* That leaves out those whose pushes wait in the sockets.
- *A burst of pushes made a copier leave a sound source,* once a backlog could enter the log faster. A prompt parcel no longer counts as slow.

**The price.** A client's first large push to a leader takes one more round trip. When a shard slows suddenly, what was granted before may not fit, and is sent twice.

**Guessed wrong.** That an offer could replace the leader's word about its queue.

**Not measured.** Speed against the commit before, on a quiet machine.
