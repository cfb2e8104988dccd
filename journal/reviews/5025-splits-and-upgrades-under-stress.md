# 5025: Splits, upgrades and backups under stress, on 0.4.0

This test was made on release 0.4.0 (41a38813), and added to the journal later. [4590](../decisions/4590-one-price-for-a-replica.md) fixed the four bugs about room, and [4591](../decisions/4591-sweeps-and-ports.md) the late expiry.

No acknowledged push was lost or doubled, no read was stale or torn, and no replicas differed. There are five bugs, all after
a split. Four are about room, which matters because shards cannot be merged. All runs shared four cores of a busy machine, so
no promise of speed was judged.

## Bugs, worst first

### stress-25: An accepted split makes a nearly empty node refuse all new rows

- **Kind:** outage. It takes hundreds of replicas on a very small node, or a mistyped `--shards`.
- **Promise:** a split "needs free memory …, or the command is refused" (docs/operations.md).
- **Steps:** start one node of 64 MiB with 700 shards and a tiny table. Run `split --shards 1400`, and push new IDs.
- **Expected:** a refusal of the split, or training that goes on.
- **Got:** from between 820 and 900 shards on, every push with a new ID is refused for memory. Rows take 1 or 2 MiB of their 32. The split crawls on with `held_up: null`. It happened in 5 runs of 5 that let the split go on. In two of them, a late `--cancel` did not help, and a restart helped one. A run that was to cancel at the first `out_of_memory` had its next push saved.
- **Control:** a node of 128 MiB.
- **Cause, by reading:** `objection` in `crates/replica/src/catalog/splits.rs` prices a shard by `empty_shard_bytes`, which counts only tables. An empty replica itself took about 24 KiB. `init --shards 4096` is accepted too, and took 126 MiB on a node of 64.

### stress-22: After a split, `restore --drop-first` of the cluster's own snapshot blocks every named writer

- **Kind:** outage, in a restore that reports success with a warning.
- **Promise:** "a snapshot fits the cluster that it came from once the old tables are dropped" (docs/guarantees.md).
- **Steps:** 100 writers push to 200 tables on a node of 128 MiB. Split 4 shards into 32, take a snapshot, and restore it with `drop_first=True`.
- **Expected:** `resume` gives each writer its position.
- **Got:** no position is restored, and every writer that was tried "cannot go on". The node then uses 8 of its 64 MiB. Run at once after the split, the call instead failed, and advised `--drop-first`.
- **Control:** if the tables are dropped by hand first, the same snapshot restores all positions.
- **Cause, by reading:** `check_room` in `crates/admin/src/restore.rs` counts the old tables' rows as freed, but not their positions. `has_room_for_writers` is then false, so `set_positions` gives none.

### stress-21: A split silently leaves the writers far above their room

- **Kind:** outage for new writers.
- **Promise:** all guarantees hold across a split, also "for writers", and a split without room is refused.
- **Steps:** the job of stress-22, and `split --shards 32`. Forget one writer, and connect it again.
- **Expected:** a refusal or a warning from `split`, or a writer that connects.
- **Got:** the split ends, and `status` is healthy. Memory has gone from 4 to 34 MiB. Every new name gets "no room for more writers", even in the place of a forgotten one. Existing writers go on. With 150 writers, a plain `restore` then succeeded and blocked all that were tried, also on three nodes of 256 MiB.
- **Control:** a split into 8.
- **Cause, by reading:** each child inherits all writers, while a replica's room for them shrinks with the number of replicas. `objection` looks at neither. The README says only that such a split can stall.

### stress-23: A split that cannot fit is accepted, fills the nodes, and never ends

- **Kind:** hang.
- **Promise:** as for stress-25.
- **Steps:** three nodes of 256 MiB hold 42 of their 128 MiB, with one table of `admit_after=2, candidates=2**18`. Split 8 shards into 48.
- **Expected:** a refusal that changes nothing, as for 56.
- **Got:** it stands at 42 unequal shards, with the nodes 88% full for good (2 runs of 2). The command says why it waits, but had not returned after 60 s. `status --check` exits with 0.
- **Control:** 32 ends, and 56 is refused.
- **Cause, by reading:** `objection` compares with all free memory, and `crates/replica/src/catalog/placement/children.rs` fills only to `MOST_PERCENT`.

### stress-24: During a large split, rows outlive the bound on late expiry

- **Kind:** other broken promise, and mild.
- **Promise:** late by an eighth plus 2 s, and a wait of up to 12 s, also across splits. For `expire_after=4` that is 18.5 s.
- **Steps:** one worker pushes to every shard five times a second. Split 2 shards into 256 or 512, with no fault.
- **Got:** the last rows went after 25 and 28 s. In the case, 1,164 of 3,000 are left after 20.5 s.
- **Control:** 4.6 s without a split, and in time with a split into 4.
- **Cause, inferred:** each child starts with `Aging::after_election` (`crates/replica/src/push/aging.rs`), and so waits 12 s for its inherited sessions. It hands rows on before that is over. Saying so in the docs may be enough.

## What was run, and held

**Recorded histories.** 49 judged runs of 70 to 90 s, with skewed IDs and a new seed each.

| | |
|---|---|
| writes | 332,863, of which 5,150 were refused or left in doubt |
| reads | 701,430, and 22,561 of `changes`; 235 million rows judged |
| faults | 895 episodes, with 118 strikes aimed at a step of a split |
| splits | 288 commands, 1,801 new shards, up to 162 in one cluster |
| beside them | 434 snapshots, 98 restores, 154 clones, 169 exports, 918 `alter`, 1,732 `resume`, 23 drains, 801 `verify` |
| clusters | 1, 3 and 5 replicas; 32 on disk and 17 in memory; 6 with zones, 5 with two disks a machine, 11 with a follower, 8 upgraded from a real 0.3.0 |

The faults were kills, stops, pauses, cut and narrow links, reboots, power cuts on ext4, empty, old, damaged, hung and full disks,
lost zones, `recover --force`, and workers that were killed or slept through splits.

The judge checks the four promises, writers' positions and fences, admission, early expiry, `max_rows`, and that each snapshot is one moment
of each shard, with its admission counts. In every snapshot, Adam's count of steps equalled the pushes, and an untouched table kept its bits.
Its state was bfloat16, except in the upgrades. The judge catches all 17 doctored records, and passes both controls.

Five runs raised alarms, and none was a loss:

- Two were gaps in the judge, now closed. One was a killed worker's unanswered push, and that record now holds. The other was a push under way at a cut that only counted towards admission; two of its 11 alarms were traced by hand.
- One had workers of 0.3.0 that were not restarted after a split, as the docs require.
- One had a disk copy that the driver had not synced before a power cut. It was not judged.
- One is the first lead below.

**Exact answers.** In 12 runs, one writer made 10,087 calls of every kind, including `set_lr`, swaps, drops, clones and restores, while shards were split.
All answers matched a model, over 5 million rows; one snapshot failed with an error beside faults. The faults included 18 drains of three nodes that were erased at once, and 31 rolls between the releases.

**Soak.** For 21 minutes, 200 workers came and went: 19,880 clients, 59,751 pushes, 171 rounds of backups and 31 faults. All sums were exact.
Two nodes that were never restarted had 257 and 249 MiB after nine minutes, and 264 and 261 at the end. Their threads, descriptors and disks stayed level.
600 workers went through a split into 64 and a kill with exact sums.

**Ten times the size.**

| | small | ×10 | ×100 |
|---|---|---|---|
| IDs in a step | 60,000: 0.5 µs of node CPU each | 0.6 µs | 0.9 µs |
| tables: a split, a restore | 41: 6 s, 0.7 s | 7 s, 0.8 s | 26 s, 7 s |
| tables: a rebuild of the same 200,000 rows | 1.1 s | 5 s | 45 s |
| shards: the split | to 64: 15 s | to 640: 139 s | |

**Past the limits.** These were refused at once, and clearly: 16,385 shards, fewer shards, 4,097 tables, `dim=8193`, calls over 256 MiB,
too low a `max_rows` for a split, and repeated or reordered `--data` folders. Of 70 cuts, old ones failed and the newest worked.

**Also held.** Eviction order across splits and restores; 40 cancelled splits, which left no files; splits and rebuilds under unpaced pushes;
shards that go on while the catalog is lost in mid-split; the follower's reported lag; torn writers in snapshots of 0.3.0, restored after a split;
and identical bfloat16 replicas on nodes of 1, 2 and 4 threads.

## Leads

- A restored row can lose part of a second of its life. With `expire_after=4`, rows lived 3.4 s if the restore's own time is not counted, and one recorded run was flagged for it. By the clock none went early; the least was 4.13 s.
- While faults and splits follow each other within 12 s, rows hardly expire. Rows of 4 s outlived up to 67 s of saved pushes, which the judge excuses.
- A rebuild costs about 0.3 ms of CPU for each table in each shard, however few its rows.
- A gradient of 1e30 moves an Adagrad row by 5e10 at a rate of 0.1, where docs/tables.md says that it freezes.

Not tried: links with delay (the kernel lacks netem), more than nine machines, TLS, S3, PyTorch, and 65,536 sessions.
