# 2491: What a restore and a schedule could delete

## `--drop-first` ignored the disks

It checked the memory and every file, dropped the old tables, and could then be refused by the disks. Restores and clones also reserved a `max_rows` that a creation would have been refused.

| option | verdict |
|---|---|
| Let the catalog judge, since nodes announce their room to it. | It does not know how many rows will come. And a full disk announces 0 however full it is, so a cluster would refuse its own backup. |
| Drop only for a snapshot that is no larger. | It needs no message, but refuses sound restores. It is the rule at level 1, above 8 MiB of rows. |
| **Ask each node for its disk's size, and apply its own rule.** | Chosen. The request is new in level 2, and the rule moved to `protocol/disk_need.rs`. |

Before a drop, a majority of each shard's nodes must be known to have room. A backup's capacities must fit as loaded rows must, and a clone's as a new table's.
`--drop-first` now also drops if only the disks lack the room for both copies. Before, it failed with the advice to use `--drop-first`.

## Two schedules pruned each other

A series was a cluster and a choice of tables. So `--every 1h --keep 24` deleted the snapshots of `--every 24h --keep 30` in the same folder. The mark now names both options.

That makes a change of `--keep` begin a new series, and leaves the old one for good. A leak is the smaller harm, and each run says how many snapshots of other series it has left.
`--series NAME` takes the options' place, for those who want to change them. Two cron lines with equal options need it too, since nothing else tells them apart.

## A lease ran while nobody could renew it

Renewals of a cut go through its shard's log, but each replica counted the lease on its clock. After a lost zone, an election of 17 s outlasted a lease of 10. Silence now counts only while the replica knows a leader.
It is paused and not reset, or a shard with frequent elections would keep an abandoned cut for ever.
