# 0840: `memory-pressure` broke P12 on a machine that was short of CPU

**How it showed.** In the [check](../reviews/0620-the-second-checks.md) of 1e819be, with seed 19597349 and a load of 170 on 32 cores. Seven of eight clients got no new large push saved within 40 s, and nodes logged "held up for 43s: its log is full".

**Cause.** More was offered than the checkpoints could make room for. Nothing stood still: in those 43 s one such shard's log went from 646 to 897, and the line says only that some push was late all that time.
The clients offer up to three pushes of 8 MB a second without waiting for answers. The log of 32 MiB is about a third of the rows, so each byte of it costs three of checkpoints. One push a second was saved, in order, and a new one waited behind twenty of its client's.

| trial | outcome |
|---|---|
| The same seed at a load of 210 | Broken again. Each thread of the nodes waited for a core about seven times as long as it ran. |
| The same seed beside such a load, with a higher priority | Held. The longest wait was 3 s. |
| The load with no fault at all, at a load of 270 | The log took 4 MB/s. It was full in over half of the ticks, and a checkpoint was under way in 98%. |
| Beside that, with a log of 1 GiB | 17 MB/s, and no backlog. |
| The same seed with 564d07e and 1e819be together on two cores | Both broken in the same way. 564d07e saved more, in a run with other faults. |
| The load with no fault, both on two cores, three times | 33, 29 and 32 large pushes with 564d07e, and 36, 31 and 26 with 1e819be. So the newer bounds on log and room are not the cause. |

**Fix.** None in the nodes, and the scenario is unchanged: it will break again on a machine that is as short of CPU. `docs/limits.md` says what a small log costs.
The checker now reads all rows and runs `verify` also if the cluster did not serve or heal in time. In the broken run of 1e819be on two cores, no push was lost and the replicas were identical.

**Tried.** One run each, beside an unchanged program. Checkpoints without pacing took the log from 4 MB/s to 5, and never waiting for a straggler to 5.7. To checkpoint all shards at once while the log is full took it from 8 to 11.5.
None comes near what is offered, and the last needs memory and disk just when they may be short.

**Test.** `a_log_that_is_full_most_of_the_time_starves_no_worker` passes without a change. It shows that such a log still serves all workers in turn.

**Attacked.** By reading only. `finish()` does all that it did, and reads and verifies in more cases. Its last read also tells the oracle which unanswered pushes were never applied, as in any run that is served.
A cluster that is only slow may now be charged with P16 too. The verdict holds for P12 as it is worded: the shards kept saving pushes, and no promise bounds a wait under overload.
But the checker asks for more, a *new* push of each client within 40 s. So that run stays broken, and the scenario shows P12 only where it gets its CPU.

**Since marked** as an open bug. See [1042](1042-open-a-push-waits-behind-its-workers-backlog.md).
