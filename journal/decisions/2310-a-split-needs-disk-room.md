# 2310: A split needs room on the disks

> **Partly superseded** by [4590](4590-one-price-for-a-replica.md), which checks memory, disks and writers with one price.

**Problem.** The catalog chose a child's nodes by their memory alone. Two real clusters, each with 68 MiB of rows in one shard and a worker that kept adding some, showed what that costs.

- On disks of 300 MiB, the child's rows counted beside the parent's until those were freed. The nodes called their disks too small meanwhile, and refused dozens of pushes that fitted before and after.
- With three more nodes of 40 MiB, the child was born there and filled their disks at 60% of its rows. It was still waiting when we gave up after 50 s.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Leave a child's rows out of the node's own check | They are on the disk all the same, so the checkpoints could lose their room. |
| Call the child off once its disk is short | Pushes have been refused by then, and the next attempt would do the same. |
| **Place a child only where the disks have room for it** | Nodes already announce that room, for `max_rows`, so no message changes. |

Every node of the child needs the room, and not only a majority, because each must write a checkpoint before the parent cedes.
Memory mode and nodes with `--log-limit` are not checked, as for pushes. A disk that something else fills during a split still holds it up, until space is freed or the split is cancelled.

## What held

We gave the same pushes and deletions to a cluster that was being split and to an unsplit twin, with five optimizers, three wire forms and admission. The faults were kills, pauses, power cuts, wiped disks, stops of all nodes, a drain, a lost zone and 14 cancellations, and one run had 311 tables.
All float32 rows were equal to the bit, also after further pushes, which depend on the optimizer's state. Tables in float16 round at random, and differed by less than 0.02.

With 693 writers of 500 tables each, which is all that a shard admits, one shard became 64 in 23 s. Each seal carries all their positions, and a push took up to 361 ms on a busy machine. Sending only the changed positions is not built.
