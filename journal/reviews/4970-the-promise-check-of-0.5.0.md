# 4970: The promise check of 0.5.0

Somebody who wrote none of the code ran the promise check, the upgrades, the planted bugs, the cases of the bugs of 0.4.0 and new seeds.
**Within the fault model, no run lost an acknowledged push or gave a wrong answer.** No pull lacked a push that had been acknowledged more than 176 ms before it.

The machine had 32 cores, and a load of 70 to 290. Except in the first line below, the nodes' folders were in memory, so a sync cost nothing unless a scenario slowed it.

| scenarios | release build | seed | runs | held | reads | pushes | faults |
|---|---|--:|--:|--:|--:|--:|--:|
| `upgrade*` | 8e93d930 | 74844 | 11 | 7 | 334,000 | 197,000 | 988 |
| all but `upgrade*` | cd35156a | 830417 | 195 | 182 | 987,000 | 373,000 | 7,637 |
| `upgrade*` | 9dc15db9 | 830417 | 14 | 12 | 189,000 | 118,000 | 1,204 |

The three `*resumed-job*` scenarios without a crowd also held with the Python package of efe2bb96, which has the last fix of `Checkpoints`.

## The failures

| scenarios | what broke | cause |
|---|---|---|
| `gray-worker` | P12, P13 | A regression, which is described below. |
| four of the `upgrade*` runs | P12 | The known hang of an old worker's clone after `finalize`. |
| `upgrade` on 8e93d930 | P58 | A member that was back on 0.4.0 failed every new clone. That is [mended](../bugs/4952-an-old-member-failed-restores.md), and `upgrade-absentee` holds. |
| `upgrade-memory` on 8e93d930 | P71 | The machine's disk was nearly full, so a split was rightly refused. |
| `crowd-dead-majority`, `crowd-resumed-job`, `crowd-overloaded`, `soak-brief` | P17 | Among hundreds of workers, `push(timeout=2)` took 5 to 15 s. That is a known issue. |
| `dead-and-reboot`, `former-members-cut` | as in `known.py` | Documented limits. The second is outside the fault model, and loses pushes. |
| `lost-zone`, `mixed-splits`, `mixed-lost-zone`, and `upgrade-zones*` on 8e93d930 | P12 | The PyTorch worker had not begun to train after 80 s, before any fault. Where we looked, it made no call from just before its import of PyTorch until then. |
| `crowd-names` | P17 | Openings with `timeout=2` took 5 s. The likely cause is the lack of CPU, which we did not prove. |
| `crowd-thousands` | P15 | Ten scenarios shared about five cores, and 93% of the 3,000 workers' steps failed. For 90 s the cluster was not healthy, and `status` took two overloaded nodes for silent. It healed when the load ended. |
| `full-disks-memory` | P9 | The scenario was wrong, and fails on 0.4.0 too. In memory mode a shard refuses new rows while most of its disks are full. It now allows that refusal, and only then. |

With more CPU and the same seed, the three with PyTorch on cd35156a, `crowd-names`, `crowd-thousands` and `soak-brief` held on later builds. Those runs support the causes, and are not counted above.
The steps of `upgrade-timed*` took at most 0.1 to 2.3 s on 9dc15db9. On 8e93d930, with real disks and a load of 150, they fell up to 29 s behind their schedule.

## A link that drops large packets

`gray-worker` has become worse since 0.4.0. The link between the workers and one node drops packets of over 1,000 bytes, and each worker must have a new push saved within 40 s.

| build | longest wait in each run |
|---|---|
| 0.4.0 | 8, 8 and 9 s |
| 8e93d930 | 27 and 34 s, and over 40 s once |
| cd35156a | over 40 s in all four |
| 8e93d930 with [the patch](../patches/4970-a-whole-window-on-a-detour.patch) | 16, 16, 19 and 32 s |

The record shows one push saved every 4.3 s. By reading, each new connection succeeds, since a handshake is small. So the worker goes back to the leader, waits until that connection is given up, and has its detour only for an instant.
Since 2a58d866, a window sends a single part after a wait of over 4 s, where 0.4.0 sent all of them. The patch lifts that rule on a detour. It explains most of the difference, and we did not find the rest.

The patch was not merged. There was no time to run the stories and the seeds again, and it weakens the rule for narrow links. A better fix would keep the detour until a large message has passed on the direct way.

## New scenarios

| scenario | what it does |
|---|---|
| `resumed-job`, `-splits`, `crowd-`, `upgrade-` | The ranks of a job with `Checkpoints` are killed, change their number, roll back and fork. Each sample must count once. They do not include `recover`. |
| `incremental-backups`, `upgrade-backups` | A series is pruned, and restored by time under a prefix, through faults, splits and an upgrade. A reader scans the tables. |
| `added-disks` | Each machine gets a second disk while it is over half full. |
| `crowd-thousands` | 3,000 workers share one replica set, which is overloaded and loses leaders. |
| `soak`, `soak-brief` | Faults of every kind for an hour, or for two minutes. |

The first form of `resumed-job` missed a bug that we planted in the replay of offsets. Its batches were all full, so a new plan equalled the old one. With batches of random sizes it found that bug.
PROMISES.md has gained P91 to P100. Other tests hold P89, P90, P92, P93, P95 to P97 and P99, which have no scenario.

The soak ran on cd35156a. In its first 40 minutes it recorded 1,395 faults and 42,000 pushes, and only P21 broke: it killed a node as a drain began, while another had just been given up, so the drain was rightly refused.
The whole hour had 1,922 faults, 107,990 pulls and 60,130 pushes, and broke nothing else. The oldest data was 146 ms behind, and the replicas were identical at the end.
Beside it, the benchmark's 300 workers kept their promises too, through 2,283 elections and 548 restarts. Of their 361,701 steps, 49,372 failed. The soak often takes three or all of its five nodes down, and the errors that we read name shards without a majority.
The scenario now waits until a drain is accepted, and has not run for an hour in that form. Judging that record took six minutes. `check.py show` gives false alarms for the last seconds of a run that is still going.

## Planted bugs

42 of the 69 ran, on 8e93d930, beginning with those that had changed since 0.4.0. A test failed for each, but two failed in other words than expected.

- **`every-step-is-plain`** had become an error, through a newer guard. It now disables that guard too.
- **`half-a-copy-is-served`** ended a background reader, whose error was hidden by the timeout that followed. That error is now shown.

Both are caught now. The first build of each kind took 20 minutes, and most later bugs took half a minute. These 27 did not run:
`writer-never-fenced`, `late-answer-counts`, `ignores-own-pushes`, `serves-while-replaying`, `child-opens-early`, `early-commit-of-many`, `copy-replays-twice`, `copy-skips-an-entry`, `evicts-the-warmest`,
`random-admission`, `state-saved-apart`, `flush-hides-failure`, `any-node-will-do`, `roles-not-checked`, `pushes-outside-its-prefix`, `push-logged-without-room`, `stores-foreign-ids`, `no-margin-for-clocks`,
`checkpoint-overwritten-early`, `damage-as-torn-tail`, `log-confirms-unsynced`, `copied-mark-counts`, `forgotten-changes-pass`, `fused-multiply-add`, `expiry-is-no-change`, `ties-by-place` and `cut-misses-pushes`.

## The cases of the 39 bugs of 0.4.0

89 of 94 passed on cd35156a, with `grpcio` installed and one module renamed. The other five meet intended changes, and pass once they follow them.

| case | how it was changed |
|---|---|
| L54 and its control | They read the StatefulSet that the chart renders. |
| W54, before `recover` | It finds the catalog halted, and runs `recover` before it reads. |
| W56, the replay | It requires the error, and unchanged rows. |
| H57, the first disk | It waits for the second disk's port. |

## New seeds

11,965 seeds ran on cd35156a, far below the aim of 20,000 in each mode: 4,000 plain, 3,000 `--turnover`, 1,500 `--lasting`, 750 `--rollbacks`, 750 `--writers`, 750 `--removals`, 375 `--alterations`, 375 `--upgrades`, 186 `--evictions`, 186 `--splits`, 93 `--cuts`. They began at 7,200,000, and took the first seeds of each thousand.

- **`--writers` 7200118** leaves a removed replica's files behind in memory mode. It is in the known issues, and its cause is not known.
- **`--rollbacks` 7201225** says that a worker misses its own pushes. Its trace shows no wrong answer: all disks had gone back, `recover` had accepted the loss, and the worker was told of it before those pulls returned.
  So we suspect the simulator's ledger, but did not find the fault in it.
  A second reading found it. Shard 0 had not halted, so `recover` restarted it only for being on old disks, and `disaster.rs` excuses no loss for such a restart. The rollback had already lost the pushes. We did not trace why the worker had not halted that shard before.
