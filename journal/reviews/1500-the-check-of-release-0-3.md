# 1500: The check of release 0.3.0

**Problem.** This release changed `recover`, snapshots, the log, the memory limit and the client's errors, and with them many fault tests.
So a model that wrote none of that code ran `make promises` before and after the last fixes, each time on a new random seed, and read the changes to the fault tests since 656121a.

## The first run

54f9f205, seed 293399, 11 scenarios at once, 16.5 minutes at a load of about 80 to 180 on 32 cores. **132 of 149 held.** `recover-chosen-crashes` held, and gave up nothing.

| scenarios | broke | cause |
|---|---|---|
| `former-members-cut`, `former-two-left` | P1, P3, P5, P12, P14, P24, P30 | Removed nodes form a second cluster. That is outside the fault model. |
| `dead-and-reboot` | P12 | The known limit of a reboot beside a dead node. |
| `moves-memory` | P12, P21 | The known limit of [999](../bugs/0999-open-one-of-two-voters-loses-its-disk.md): one of two voters got an old disk. `recover` lost no acknowledged push. |
| the same run | P2, P9, P42 | The scenario now runs `recover`, but did not expect the pushes that this leaves in doubt. |
| that one, and 11 more of `moves*`, `chaos*` and `wall-clocks*` | P41 | Outdated. A worker drops a table with its own push under way, and the refusal now raises at its next pull. All 34 instances were that. |
| `threads-flush` | not carried out | Outdated. It needs a refusal, and a full node now takes pushes to existing rows. |
| `memory-pressure` | P12, P20 | Time alone, as in [1042](../bugs/1042-open-a-push-waits-behind-its-workers-backlog.md). Pushes waited up to 66 s on a healthy cluster. |

The last one also broke with 656121a, side by side on two seeds. But that saved about 47,000 rows a second, and this release 22,000, so the [pacing of the log](../decisions/1411-pushes-keep-to-the-pace-of-checkpoints.md) brings that limit nearer.

## The second run

3bff1688, seed 365026, 19 scenarios at once, 8 minutes at a load of up to about 70. **155 of 158 held,** and all could be carried out. `recover-chosen-crashes` again gave up nothing.

| scenarios | broke | cause |
|---|---|---|
| `former-members-cut`, `former-two-left` | P1, P3, P5, P12, P14, P24, P30 | As in the first run, outside the fault model. |
| `dead-and-reboot` | P12 | As in the first run. |

`moves-memory` and `memory-pressure` held, but their limits remain. The first depends on the seed, and the second on the machine's load.

## What changed in the check

P51 to P56 are new. `closed-emptied`, `full-updates`, `refusal-raises`, `small-log` and `reboot-beside-cut` each break with 656121a. `closed-returns`, `closed-loaded` and `snapshot-tickets` were not run against it.

- **`refusal-raises` found a bug.** After 1,024 failed pushes without a flush, a refusal was raised in another thread, and not in its own. 209daaf8 mends it.
- **`small-log` was too mild at first.** With four pushes under way for each worker, it held with 656121a too. With 16 it does not, but on a busy machine this release then keeps a new push waiting for up to 59 s.
  That demand stays, as P12 alone, and `known.py` lists it under the limit of 1042. P55 has no excuse: the light workers are served, every backlog moves, and the copies end.
- **The worker of P41** awaits its old push after it has made the new table, and then requires zeros.
- **The limit of 999 is excused** in `moves*` only if every stuck group lacked a voter and had the harmed node for another. Pushes may then be in doubt, and optimizers' rows differ, on those shards alone.
- **Both of those excuses were then withdrawn.** A second reader found that they also waived the final read, and so could hide a loss. The final run had needed neither.
  So `small-log` and `moves*` fail when they meet those limits. An excuse would have to name the one window in which nobody was served.
- **`restores` had a race of its own.** In a side run (dd090afd, seed 11) it broke P35: its stale pusher first opened the table 0.2 s after a restore had returned. It now waits until every worker has read the first generation.
- **`memory-pressure` has lost its excuse** for P15, since that bug is fixed.

## The review

| change | verdict |
|---|---|
| 7fd2a798, a dead lane is replaced after 12 s | **Eased, and partly undone.** `--lasting` does not need it: 600 seeds that were aimed at cut lanes beside a cut-off worker pass with lanes that stay dead, so there they do again. The story does need it, and saves 8 pushes of 300 without. But it began to measure only after the stall. It now also bounds the pushes that met it, and a test on real nodes sticks that lane alone. |
| 04b3e000, a given-up voter is seen in its group | **Too wide, and narrowed.** It excused any removal during a passing fault, even with a grace of 600 s. A whole grace must now have passed. |
| de3335a2, a full small node | **Eased after it had failed, and restored** beside its successor, which demands no progress while deletions and pushes meet. With 400 shards the restored test may fail, as a documented limit. It passed twice at a load of about 50. |
| `pytorch-attached` | **It no longer called `attach`.** It does again, and `pytorch-step` is the loop without. |
| The story of a promotion from an earlier term | Sound, unless the new leader appended two entries at once. Its bound can now be no later than before. |
| 4a0e94fe, `recover` for two of four voters | A new excuse, for a documented limit. It is narrow, and allows no loss. Kept. |
| 80399df4, waiting for slow syncs | As strict. Only the comparison of replicas waits, after the judgement of all answers. |
| Small logs | The same loads and demands. Their precondition now also counts ticks in which pushes are paced, so they reach the log's hard bound less surely. The seeds must still reach it. |
| `recover` | Stricter: four scenarios lost their excuse for losses. `--empty` is given only where the test expected empty or damaged rows before. |
| Memory limits | As strict. Tests that need a refusal now push new IDs, and two expected failures became ordinary tests. |
| `despite_failed_pushes` | As strict. It repeats only a call that did nothing, and the handles and flushes are judged as before. |
| Tickets | Stricter: the cut's time is now that of `cut`, and no longer that of the last part. The dropped cases of two steps have successors. |
| `test_backups_on_small_disks.py`, which is new | **Eased by its author, and left so.** With one shard, a disk went from 200 to 256 MiB, and an import may fail. The documents state both, and neither loses a row. That mark would also hide a wrong row in its case. |
| PyTorch | Read for threads, flushes, writers and checkpoints, and otherwise compared by name only. One loop that worked now raises, and its test says so: two threads in `backward()` at once, with a lookup outside the batch's block. |

`test_recover_applies_no_push_that_a_later_leader_has_refused` was failing in its setup, with 656121a too, and its mark hid that. It now fails at its last line, for the limit that it names.

With the narrower simulator, 2,000 seeds of `--lasting` had one failure, 61041401, which also failed without those changes. The catalog stayed a voter short beside a cut link. ca9e67ad mends it.

**Guessed wrong.** The new bound in the story of 7fd2a798 was first 15 s, and the slowest push takes 15.5. The client pauses for up to 4 s before it sends again, so the bound is 16.
