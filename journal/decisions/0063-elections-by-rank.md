# 0063: Voters stand by rank

**Problem.** Election timeouts were drawn at random, and two rules made up for that. `rivals` hastened whoever could win after a split vote
([027](0027-missing-leader.md)). The *stride* slowed all timers where probes were answered late ([041](0041-late-answers.md)), but replicas
that had all restarted send no probes, and elected nobody beyond a round trip of 0.4 s.

**Choice.** The timeout is 400 ms or two round trips, whichever is longer. After it, voters stand one *step* apart, which is two ticks, a round
trip and two syncs. The catalog's choice goes first, and a slow node last. So votes do not split, and if the first lacks an entry, the second wins a step later.
A replica that knows that there is no leader tries again after two steps, and backs off to the full timeout (`consensus/election.rs`, 49a3a45).
The round trip comes from stamps in every frame, so it is known before there is a leader. Replicas that have all restarted now elect one at 600 ms.

In the simulator, 1,000 pauses with messages of 5 ms, as in 027:

| until there is a new leader, ms | median | p99 | longest |
|---|---|---|---|
| random timeouts and `rivals`, as measured then | 494 | 705 | 740 |
| ranks | 434 | 520 | 772 |

Chance remains only from the second failure on, for two voters that disagree about their ranks.

**What had to stay.** raft-rs has a leader step down after a fixed number of ticks without a majority. So a *leader's* ticks are still thinned
out where the round trip is long.

**Not tried:** a shorter timeout, which ranks would now allow.
