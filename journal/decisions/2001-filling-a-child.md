# 2001: Filling a child, and narrowing its parent

**Problem.** The child must get its rows exactly, with optimizer state, ages, heats and admission counts, while pushes go on. Then both shards get a smaller part of each `max_rows`, at one entry and without a pause.

## Rows, not pushes

| option | verdict |
|---|---|
| Pieces with stamps, and the parent's entries filtered by range, as a copy does | Wrong for bounded tables. Whom a pool evicts, and whose count a bucket drops, depends on the other half's IDs ([1690](1690-eviction-by-pools.md)). Not built. |
| **One pass, and then the present rows of the IDs that have changed** | Chosen. A hot row is sent once a round, and evictions and expiries are just IDs without a row. |

A heat is relative to its pool's clock, which keeps moving while the row waits in the child. So the child keeps its parent's pools until it opens, and each delivery says how far their clocks have moved.
Only the leader notes changes. A new leader begins a new pass, which replaces the child's ranges in place. So a leader does not hand over by choice while it fills a child.

A property test compares parent and child, and copies made meanwhile, with a shard that was only narrowed. Their digests are equal, and stay so under further pushes.

## Narrowing

If foreign rows were deleted by entries, range by range, a pool's count would be wrong until its turn came, and the table could pass `max_rows`. Instead they stop counting at `Cede`. That needs two things which would each read every row:

- **How many rows leave each pool.** Replicas count them ahead, a little at each tick, while the child is filled.
- **Fewer pools,** whose clocks differ. Merged pools keep a small table of offsets, so no heat is rewritten.

Only the pools that are then too full are read. Admission buckets keep the other half's counts until newer ones push them out.

## Pace

`embedps bench --rows 2000000 --workers 6 --seconds 32 --fault-after 4s --split 64` ran on a quiet AMD EPYC, with four one-core nodes on disk, 8 shards, 507,000 rows a second, and no LTO. The two builds alternated.

| the pass | longest step wait, ms | p99 during the split, ms | the split took, s |
|---|---|---|---|
| 50 MiB a second for each child | 94, 87, 77 | 58, 56, 51 | 11.2, 12.8, 12.7 |
| **From 4 to 50, halved whenever a node is saturated or late** | 55, 78, 41 | 26, 30, 27 | 15.9, 22.8, 20.3 |

Away from the split the longest wait was 5 to 9 ms. The capacity of that cluster was not searched for.

I had assumed that changes, which are not paced, would always outrun the pushes. The simulator found a split that never ended. A row with Adam's state is twelve times its int8 gradient, and an ID that awaits admission brings its whole bucket.
So a parent whose child has been behind for two seconds lets pushes have only half of the child's speed. A child that takes nothing at all holds up no push.
One seed still did not end: the child's queue held a single delivery, so sixteen small ones stood in line for ever while the rows looked level. The window now follows that queue, and changes wait in the rows.

**At half of capacity** the target of 100 ms was missed in one run of three. With 16 million rows in memory and 1.18 million rows a second, the longest waits were 112, 70 and 49 ms,
against 9 to 12 ms for 656121a without a split. The longest was a pull about 70 s in, and its cause is unknown.
