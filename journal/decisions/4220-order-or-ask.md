# 4220: `recover` orders its sources by ancestry, or asks

## The problem

`recover` ranked replicas and checkpoints by how many pushes they had applied, with exceptions for replaced histories. A snapshot
was no candidate at all: a separate test, `may_refill`, said when it could stand in. `--from` restarted the count at the number of
parcels that it had sent. Three losses followed, each shown on real processes:

| Sequence | Rows | Should be |
|---|---|---|
| `--from`, a node returns with a replica from before it, and two more runs | 100 | 120 |
| The last replica has missed a `recover`, and `--from` names an older snapshot | 5 | 25 |
| `--from`, one reboot before the rebuild, and one more run beside an old replica | 5 | 25 |

An exhaustive model of the old ranking found the third before any process did. Each earlier fix had added one more exception to the
ranking. The cause is that a count cannot say whether one state holds what another does, and the ranking answered anyway.

## The rule

A source contains another if it holds the other's last update. `recover` starts from the one that contains all others. If there
is none, it changes nothing, and the operator names one with `--keep`. etcd, TiKV and CockroachDB likewise leave a doubtful choice to the operator.

`Lineage` already was the ancestry, and already went on through `recover`. What was missing:

- **The index of the last update,** in checkpoints and through the start of a history. Without it, a history that has saved nothing
  looks like a fork of the one that it replaces.
- **What a retiring replica knew to be committed.** It applies its whole log, so a deposed leader would look like a fork. An end
  that is not known to be committed gives way to a later term of the same history, as in Raft, unless the group has halted.
- **The lineage of each cut** in a snapshot's manifest, which `--from` continues. Only a snapshot of the same shard with every
  present table may stand for its entries. Other loaded rows count as an update of the history's first entry, and contain nothing.
- **A child's ancestors,** so that its replica is known to contain a snapshot from before the split.

## Options

| Option | Why not |
|---|---|
| Let `--from` continue the count. | It mends the third sequence, but two branches still compare by size. |
| A new cluster ID for each run, as in etcd. | One lost shard would restart every worker. |
| Let a history that has grown beat the one that it replaced, unasked. | The operator accepted the loss of a dead node's pushes, not of a returned one's. It is the exception behind the first two sequences. |
| Put the ancestry in every report. | `status` would carry up to 4,096 leaders for each replica, and a cluster below level 3 would report none. So it has its own request, which a new program answers at every level. |
| Put the cut's lineage in the page of its writers. | Workers of 0.4.0 read that page. |
| Use exactly the source that `--keep` names. | A serving shard moves on between the plan and the stop. So `--keep` names a line, and the furthest source on it is used. |

What has only a part of the rows, such as a damaged checkpoint, competes with nothing. It needs `--empty` anyway.

## The model

`crates/model/src/sources` calls the product's `Ancestry`. It adds what the first model left out: uncommitted ends, a split,
snapshots that lack a table, pushes between the plan and the stop, and a crash of the command after any step.

| Besides two pushes, a snapshot and lost disks | States | Result |
|---|---|---|
| Three runs | 225,140 | Holds. |
| Two runs, an election, an uncommitted end and a crash | 1,129,396 | Holds. |
| Two runs, a split and a crash | 306,610 | Holds. |
| Two runs, a rollback of two disks and a crash | 175,041 | Holds. |

Counts, indexes without reigns, trust in a snapshot that lacks a table, and no second look after the stop each lose a push. Leaving out
Raft's rule, the retiring replica's commit, the last update or the child's ancestors each asks needlessly.

The second check failed at first, by a fault of the model: two followers went on in the reign of a leader that had been stopped, and
gave its uncommitted entry's position to another push.

## What it costs

After a fork, `recover --yes` stops with a question. So does a snapshot from before level 3 beside a replica, a source that is more
than 4,096 leaders behind (64 behind a snapshot), and two nodes of release 0.4.0 whose logs end in different terms.
