# 4900: A replay gets the time that its leader can spare

**The problem.** When a zone returned to [152 servers](../measurements/4740-the-full-shape-on-256-machines.md) at half the reference, pushes took 30 to 50 s. [4741](4741-rests-when-a-zone-returns.md) named two causes, and its patch mended part of one.
The servers' samples of the second cluster show three.

1. **A replay took its leader's time.** Its window is 16 MiB for each shard, and that of pushes about 1 MiB. One node was 100% busy, and sent 250 old entries a second while it saved 41 pushes of 87.
2. **Leaders rested for it.** Answers were late for lack of CPU, which the leader took for a narrow link. One saved 72 pushes of 116 while it was 63 to 73% busy. Its straggler gained, but too little for the patch.
3. **Leads were uneven.** Each group elects by itself, so two sets were led 3 to 0 and 3 to 1. Their leaders were 70% busy before the replay began, and their partners 50%.

## What we chose

- **A busy leader paces a replay** (`grants/replays.rs`). The follower gets 1.25 entries for each that is logged, and a share on top that shrinks while pushes wait and grows while they do not.
  It is not paced if a majority needs it, or if the backlog is over 5 s. The set then lacks its third member's help more than it lacks the time.
- **No leader rests** for a straggler that gains an entry for every eight that it takes. Late answers do not count while the leader or a follower that keeps up is saturated.
- **A stand-in leader passes its lead on** after 10 s, if its node is over 50% busy and leads two more than a less busy partner (`node/stand_ins.rs`).

## What each change gains

In the story `a_replay_gets_the_time_that_pushes_leave_and_no_leader_rests_for_it`, a member returns after 20 s to a leader for which entries are dear. There is one shard, so leads play no part.

| | seeds | slowest push, s | replay, s |
|---|--:|--:|--:|
| before | 4 | 7.5 to 7.9, with rests in each | 10 |
| no rests, alone | 4 | 6.4 to 7.6 | 9 to 13 |
| pacing that is on or off, alone | 2 | 1.1 and 8.1, the second with rests | 26 and 16 |
| both | 3 | 1.1, 1.2 and 2.8 | 25 to 28 |
| both, with a share that grows slowly | 1 | 1.6 | 34 |
| **and paced from the start, in bytes** | 4 | **0.9 to 1.1** | 29 to 32 |

The sharing of leads was not measured by itself. Its two stories show only that 4 and 2 become 3 and 3, and stay so.

Real processes ran in pairs, side by side, with the changes switched off and on. The builds had debug assertions and lacked the last mend below, and other work kept the machine very busy. A member was cut off for 45 s:

```sh
benchmarks/crowd/sets.py embedps zone --sets 1 --shards 4 --workers 700 --load 0.4 --rows 1200000 \
    --byte-ns 14 --packet-us 30 --lasts 45 --seconds 140 --log-limit 1500MiB
```

| | before | after |
|---|--:|--:|
| slowest push, s | 25.0, 20.6, 20.5 | 3.8, 1.9, 1.7 |
| goodput of the 20 s after the return, with 40% offered | 12, 12, 13% | 38, 38, 39% |
| all replicas serve after, s | 20, 20, 20 | **85, 55, 55** |

In the first run after the change, a race in the rig spoiled one server's speed. An earlier pair, with pacing that was on or off, ran while the machine was twice as overloaded. Both took 30 s for a push, and lost goodput before the fault too.
One pair of `rig.py cut --load 0.75 --lasts 30`, whose replay is cheap, did not gain. The slowest push after the return took 5.9 and 6.0 s, all replicas served after 7 and 10 s, and the last backlog was gone after about 80 and 90 s.

**The price is a longer rebuild,** at worst four times the outage. The shard has no replica to spare for that long. **None of this has run on many machines at the time of writing.**

## What failed, and what was not built

- The rig did not show the problem with its usual costs, which are mostly for packets. A replay is mostly bytes, so the rig now takes both costs as options.
- Pacing that is on or off let a whole window out at each release. Counting what is due in appends, and not in bytes, let eight times too much out.
- A new leader knows nothing of an absent follower's log. Its first word then looks like a leap, which it would have had to pay off. So debt is bounded, like credit.
- Leads were first compared once in 64 ticks, and some seeds never passed one on. A handover waits until the replica's state is synced, and we think that its periodic write fell on the same tick. They are now compared at each tick.
- The catalog could even the leads out, but it may have been cut off with the zone, and each step would change the map. A fixed order of heirs would save an election, but the longer log wins whatever the order.
- A copy comes from a follower and was about as large as this replay. But it empties a replica that still has its rows. A replay from a follower needs a new message.

## The story that the patch of 4741 failed

`the_pace_of_a_brownout_is_not_kept_for_a_follower_that_returned_during_it` gave the returning follower ten times the majority's bandwidth, and then required that the leader waits for it. That wait gains nothing, so the story was wrong there.
That follower now has three quarters of the majority's bandwidth until the brownout ends. The second case and all assertions are unchanged. The old first case is now a story of its own, which requires that the leader does not wait, and the same pace afterwards.

## A paused leader

Pushes still wait [1 to 2.3 s](../measurements/4710-the-overload-targets-three-times.md) among 3,000 workers, and nothing was changed or measured. By the code, the election takes 0.45 s, and two followers then need up to 0.5 s to tell 3,000 clients.
That leaves nothing of the second for sending the pushes again, on two nodes that are full at 75%.
