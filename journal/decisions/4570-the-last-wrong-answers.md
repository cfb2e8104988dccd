# 4570: The last known wrong answers of the cluster

The authors and testers of the five rules left these open ([4240](4240-a-shard-believes-only-its-own-log.md), [4430](../reviews/4430-where-the-rules-meet.md), [4460](4460-three-late-fixes.md)). Each has a test on real processes that failed before its fix.

## A shard on old disks is restarted

`recover` named such a shard, and left it running. A writer that had been fenced since could push there, and a worker that remembered a lost push halted it.

| Option | Verdict |
|---|---|
| Log a fence in the running shard | It stops the writer. But the worker's claim is still of the present history, so it halts the shard. |
| Restart it as `--force` does | A shard that lacks the mark of one restored table would be closed, or serve that table as initial values. |
| **Restart it, and let it go on refusing that table** | One flag in the order. |

These shards are restarted before the group that has halted. The halt is the only proof that the disks are old, so a run that ended it first and then died would hide them for good.
For the same reason, nothing is changed while one of them is still loading.

## Taking a name needs the catalog when the shards cannot tell

A worker of 0.4.0 compares no IDs of names. A newer one cannot tell a refilled shard's positions from the last job's, once the next job has pushed. In both cases a rolled-back shard skipped batches.

Every node that leads a shard reports its map to the catalog twice a second, and a catalog that lacks that map does not answer. So such a request is now declined unless the last answer is at most four periods old.
A name needs all shards, so one sound shard stops the job, also across a partition. A shard that has gone back with all others stops it once the catalog has halted. No byte between nodes is new, so it holds at every level.

| Option | Why not |
|---|---|
| Decline only while the catalog is known to have halted | It misses a sound shard that cannot reach the old catalog. |
| Ask the catalog for each request | A round trip for each of 3,000 workers and 512 shards, to cover disks that go back and boot within two seconds. |
| Require it of every worker | A shard that is cut off from the catalog would stop all named workers from starting, though equal IDs prove enough. |

What is left is a rollback of which nobody in reach knows. One part of it could be ended: shards that die within a second or so of `forget_writer` and all return on old disks, beside a current catalog.
That would take a tombstone that comes before the forgetting, and voids positions as each shard passes it. It was not built, and it would not help a call of 0.4.0.

## An unrecorded `alter` excuses no definition

[4281](4281-which-settings-were-altered.md) kept the promise of 0.4.0 that a worker may restart with an old definition, and warned. But the job still trained with values that it had not asked for. Now it raises, and workers of 0.4.0 go on as before.
Raising alone would have cost such a table that promise for good, since later alterations vanished in its coarse mark. So two extra bits stand for "something unrecorded", and later alterations are recorded beside them.
Snapshots are still compared leniently, or a restore would break the open tables.

## A drop waits for a stopped shard

A shard that was stopped during a drop could return cut off, and acknowledge pushes to the table after the drop had returned.

| Option | Verdict |
|---|---|
| A restarted shard serves nothing until it has heard the catalog | It ends the case, but a restart beside a dead node would stop training for as long as the catalog is down. |
| **The drop takes effect and raises, as beside a silent shard** | A drop that returns is now final everywhere. |

We had believed that `recover --from` needs the exception. It needs only the one for nodes that say they have no replica, which stays. A machine that is really gone is silent, so the drop raised there already.

## The follower's mark

Level 2 must let a table inherit the reserved names of the copy whose place it takes. So a draft of that time gets a name that is no mark, and its copy counts as one of 0.4.0.
Removing all marks at `finalize` would have left the fault until then. A mark that holds the table's ID fails, because a swap leaves each mark with its name.

A restore in place keeps the table's origin, by which the follower's records know their copy. The mark now goes by the same rule.

A copy that is dropped and then restored still needs `--overwrite`. Records that were restored in the same step do not prove that it is the copy: they may have outlived it, beside a user's table of that name.
