# 5026: A trial of 0.4.0 in the role of a demanding user

This trial was made on release 0.4.0 (41a38813), and added to the journal later. It is an exercise: the team and its neighbours are roles, and no outside user took part.

| What it found | What came of it |
|---|---|
| A restart damaged the model (user-21). | [4380](../decisions/4380-restarts-go-on-from-the-rows.md) |
| A manifest removed pods (user-28), and Kubernetes had no chart. | [4321](../decisions/4321-manifests-and-snapshot-folders.md), [4861](../decisions/4861-a-chart-without-a-number-of-pods.md) |
| A follower served half a copy, or filled the destination (user-23 to 25). | [4320](../decisions/4320-copies-that-appear-whole.md) |
| One `alter` excused other differences (user-26). | [4281](../decisions/4281-which-settings-were-altered.md) |
| Other programs misread a snapshot (user-27), and a drop failed a backup (user-30). | [4321](../decisions/4321-manifests-and-snapshot-folders.md), [4283](../decisions/4283-a-backup-outlasts-a-drop.md) |
| Nothing handled a model as a whole. | [4821](../decisions/4821-a-model-as-a-whole.md) |
| Memory cost too much, and backups ignored what had changed. | [5023](../decisions/5023-no-tier-on-ssd.md), [4781](../measurements/4781-the-price-of-a-stored-row.md), [4800](../decisions/4800-incremental-snapshots-compare-rows.md), [4801](../measurements/4801-why-a-restore-is-slower-than-a-snapshot.md) |
| Nothing showed who loads the cluster. | [4840](../decisions/4840-who-loads-the-cluster.md) |
| The docs sank into corner cases. | [5020](../decisions/5020-guides-and-journal-that-can-be-read.md) |

Not built: a delay or a pinned version for serving, pooling in the gateway, an export of the dense layers, and a page for Keras.

The trial takes the view of a ranking team with about twenty machines.

**Verdict: I would run one model on it, but not yet replace our server.** The cluster is excellent. What stops me is above it: the documented crash recovery damages the model, nothing handles a model as a whole, serving has no guard, and it needs three times the machines of a one-copy server.

All figures are single runs on three shared cores with synthetic clicks, so trust the ratios. I did not try GPUs, Kafka, a kubelet or any rival.

## What worked

- `pip install git+…` worked first time, in 9 min 46 s. My job ran from that environment.
- The job ran first time: 36 tables, two ranks, admission, eviction, expiry and clipping. The follower's copy was equal to the bit.
- Under training I upgraded from 0.3.0, finalized, grew from 3 to 6 nodes, split 12 shards into 24, slowed a node fivefold, and shrank again. **All 3,375 steps counted exactly once, and the longest wait was 52 ms.** None of 21 scheduled backups failed.
- Within 12 s the slow node led nothing, and `status` named it and the remedy.
- Retention and PyTorch checkpoints worked against a mock S3.

## Bugs

Each was shown by a failing case and a passing control.

| Name | What I saw |
|---|---|
| **user-21** | **The restart in `examples/torchrun/job.py` damages the model, with no warning.** It replays old batches through rows that have already seen their labels, so the dense layers learn the leak. After a replay of 199 steps, log loss on the next ten batches was **0.956, against 0.472** without a crash. A coin scores 0.693. It took about 100 steps to heal. Rolling the rows back was harmless, and so was not replaying. |
| **user-28** | After the documented `kubectl scale` to 6, I changed the image and applied `cluster.yaml`. Its `replicas: 3` **deleted three pods at once**, despite the disruption budget. In a local cluster grown that way, those nodes held every replica of 12 shards of 24. |
| **user-23** | The default follower copies an A/B clone, fills the serving cluster, and keeps the copy after the clone is dropped. **Production's new rows stop arriving** until someone drops it there too. |
| user-22 | At 60% fill, `embedps.torch.load` refuses for lack of room. It advises `--drop-first`, which it lacks. The docs say to plan for 70%. |
| user-25 | During a first copy, lookups succeed and report trained IDs as not found. |
| user-24 | After the documented clone and swap to a wider table, serving stays stale. The log advises dropping the copy, which leads to user-25. |
| user-26 | After I altered only `max_gradient`, a job that asked for `lr=0.01` silently got 0.1. After I altered `max_rows`, a one-day expiry silently stayed 30 days. |
| user-27 | A snapshot of 29,108 rows reads in pandas as 219,111. DuckDB overcounts too, and Polars fails. The cause is the undocumented `*.pushes.parquet` files. |
| user-30 | Dropping an experiment's table fails a running backup of all tables. The error names no table. |
| user-29 | `bytes_received` omits the rows that the PyTorch modules pull. |

## Two billion rows

These follow `docs/sizing.md`, for 64 floats and row-wise Adagrad: 520 GB of data. The price of $1,500 a month for a 256 GB machine is my assumption.

| Setup | Machines | A month |
|---|--:|--:|
| One copy in RAM, by the same formula | 5 | $7,500 |
| embedps by default | 15 | $22,500 |
| With room to restore or clone the model | 21 | $31,500 |
| With float16, without that room | 9 | $13,500 |
| A replicated float16 serving copy, on top | 9 | $13,500 |

The default buys 7.4 bytes of RAM for each byte of model. The same data would fit the memory of seven or eight 80 GB GPUs. A day of hourly backups takes 12.5 TB.

## The neighbours, after ten minutes

| Who | How far they got |
|---|---|
| C++ ranker | Done. With a 21-line client, 36 tables × 500 IDs took 4.6 ms at the median, against 2.1 ms from Python. There is no pooling. `torch.export` refuses the model, so they must split it by hand. |
| Lightning | `fit`, DDP, clipping and bf16 work. Resume, `load_from_checkpoint` and `ckpt_path="best"` raise `Missing key "e.rows"`. Weight averaging raises. Under `keep_rows()`, resume works, but `lr_find` succeeds and leaves live rows moved by 18, where two epochs move them by 0.45. |
| JAX | A loop that pulls and pushes outside `jit` works. IDs must be flat, and gradients float32. Inside `jit`, JAX cut the ID 2⁴⁰+5 to 5. |
| Keras 3 | They must write a layer. Mine trained no rows, silently, until I added a dummy weight. |
| Data scientist | An export reads well in pandas, DuckDB and Polars. There is no `scan()`, only `changes()`. Yesterday's snapshot cannot be loaded under another name. |

The docs never mention Lightning, JAX or Keras.

## Timings

Seconds, for one table of 32 floats on three nodes and 12 shards.

| Rows | Snapshot | Export | Import | Restore | Clone | First copy | Restart | Grow | Split | Drain |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2 million | 0.2 | 0.1 | 0.5 | 0.8 | 1.1 | 0.6 | 0.3 | 5.2 | 2.6 | 7.6 |
| 2 million | 0.9 | 0.6 | 3.2 | 4.0 | 3.5 | 2.8 | 1.3 | 5.2 | 4.5 | 8.1 |

| Tables of 1,000 rows | Create | Save | Load | Open all and resume | `stats` of all | Clone one |
|---|--:|--:|--:|--:|--:|--:|
| 30 | 0.5 | 0.3 | 0.7 | 0.5 | 1.4 | 0.76 |
| 300 | 1.5 | 0.4 | 1.0 | 4.6 | 9.5 | 0.78 |
| 30, on 120 shards | 0.8 | 0.4 | 1.7 | 0.6 | 1.8 | 2.3 |

Nothing grew clearly faster than its input. These are far from what the hardware allows:

- **Cloning.** My 35 MB model took 34 s table by table under training, and 3.5 s idle from twelve threads. Its snapshot and restore together take under 2 s.
- **Backups ignore what changed.** A second snapshot of an untouched table wrote the same 275 MB.
- **Restore** ran at 70 MB/s, a quarter of a snapshot's speed. The disk writes 1.3 GB/s, but restore shared its three cores with the nodes.
- **Opening a table** takes 14 ms, while listing all 37 takes 6 ms.
- **Spare shards.** The same step cost the servers 2.6 ms on 12 shards and 13.6 ms on 120. Shrinking cannot merge them.

## The docs

I would have stayed for the README's first screen, and nearly left at "Known issues". That is 66% of its words and 36 entries, and I met none of them. The guides start well, and then sink into corner cases. I could not understand these:

- `tables.md`: "An object that you opened by that name may take the rows of a namesake that was dropped, if its own table is newer than the snapshot."
- `tables.md`: "A shard can hold 16 MiB of rows per candidate, which is at least 256 GiB."
- `snapshots.md`: "One more makes another fail: in the team that has most, the oldest of those whose tables are taken most often."
- `following.md`: "A table that could already be trained when `--overwrite` took it needs no such change, so stop its follower before you train it."
- `recovery.md`: "`--from` would take every table back, so it loads such a shard only if what is left has none of the present tables, as after a restore of them all."

I missed guides to an A/B test, to adding a feature, and to a real stream. In the checkout, the Python reference is still stubs.

## What stops adoption, worst first

Fix user-21 and user-28 first. Both look small. Then I would give one long stretch of work to each of items 1 to 4.

**1. Nothing handles a model as a whole.** Besides user-21 and user-26:

- My 36 clones were taken at steps from 400 to 1,000. A checkpoint cannot be loaded under another prefix.
- A clone's positions belong to production's writer names. Using them fenced production.
- After I added a feature, `resume` returned 0, and `load` refused the checkpoint, even with `tables=`.
- Scheduled snapshots hold no dense layers, and PyTorch checkpoints have no retention.
- I restored a good snapshot. The example job then advised `--roll-back`, which brought back the newest checkpoint and undid my restore.
- The example refuses a new number of ranks. A client has one writer name, and batches must be reproducible. Our ranks read several partitions each.

I expect `Checkpoints(path, keep=24)` with `resume()`, `rollback(before=time, skip=range)`, `fork(prefix="exp7.")` and `allow_new_tables=True`. It should store each partition's offset. Lightning's `CheckpointIO` should be built on it.

**2. Memory costs too much, and going back needs it twice.** See the prices and user-22.

- At the advised fill, a clone is refused, and a restore is an outage.
- I cannot go back ten minutes. I must pick an hourly folder by name, and replay the stream myself.
- `--keep` refuses `--part`. So one process writes each 520 GB backup: half an hour at my rate. Only rank 0 restores a checkpoint.
- Restored into a new cluster, two of five snapshots taken under training blocked a writer, as documented.

I expect `snapshot --incremental --every 5m`, `snapshot list`, and `restore --at TIME --in-place --as PREFIX`. Then I expect two copies in RAM with a disk-only third voter, or cold rows on SSD.

**3. Serving has no guard.** Poisoned rows were served within 0.4 s. There is no delay, pause or pinned version, and nothing ties rows to the dense layers that I shipped. See also user-23, 24 and 25.

I expect `follow --prefix rank. --delay 10m --prune`, and copies that appear whole. I also expect `publish CHECKPOINT`, a version in each lookup, pooling in the gateway, and `embedps.torch.export_dense(model)`.

**4. Kubernetes is a sample, and nothing is published.** A real 1.34 API server accepted the manifests, and the disruption budget refused a second eviction. But:

- See user-28.
- Under the `restricted` pod policy, the init and training jobs got no pods.
- The documented eviction loop uses `$NAMESPACE` without setting it.
- Raising the volume size in the manifest is refused.
- I must script init, rolling upgrades, finalize, draining before a scale-down, and deleting claims.
- There is no manifest for backups or the follower, and no metric or alert for a missed backup.

I expect a wheel, an image, a Helm chart, and a small operator that acts on `nodes`, `shards`, `version` and `backup`.

**5. I cannot see who loads the cluster.** Beside a backfill, my p99 wait rose from 11 to 53 ms. `status` said healthy, and only the hottest IDs hinted at the cause. No metric gives traffic by table or client, or the size of updates, which would reveal poison. I expect `embedps top`, and a rate limit for each token.

**6. Other frameworks, and the docs.** I expect `table.scan()` as Arrow batches, and one tested page each for JAX and Keras. Move the known issues out of the README.

## What I would not spend time on

- More combinations of `recover`, old disks and double faults.
- Faster failover, splits, drains or peak throughput.
- More guards on `stand_in`, or compatibility with 0.3.0.
- A thousand nodes. We need about twenty.
- A native C++ client, a full JAX library, or merging shards.
