# 4782: Where a small node's memory went

Both bugs had been put down to the allocator. A preloaded library that counts live blocks by size, and keeps a backtrace for each size, found their owners in a few minutes.
All runs are of the checked build on a busy machine.

## The creep was two buffers of the log

[1850](1850-an-hour-of-new-ids.md) saw a node grow from 62 to 70 MiB under faults, and called that fragmentation. We believed it, and first had small nodes give back free pages whenever they had grown by 256 KiB.
That took about 2 MiB off, and was kept. But the memory still rose in steps, and each step came when that very node had been paused.

Over ten faults its live bytes went from 52.7 to 56.9 MiB, and the largest new blocks were the log's two buffers, of 4.2 and 3.7 MB. A node that catches up writes its largest batch so far, and the buffers kept that size for good.
They are now freed when they have been over twice their largest use for 200 ms. The checkpoints' buffer goes with each finished checkpoint.

In the test's 25 faults, the least of the last five readings was 0.2 to 0.6 MiB above the least of the first five, in three runs. Before, it was 2.3 and 1.6 above in two runs of three, where the test allows 1. No run of an hour was made.

## The tiny node kept an empty tree for each shard

A node of 64 MiB with 670 shards is full when it holds 45.5 MiB, since its gauge keeps 16 KiB for each replica. In 19 runs the first push took it from about 34 MiB to between 39 and 44, and it stayed there.
So the cause was no passing peak, as [4590](../decisions/4590-one-price-for-a-replica.md) had guessed. None of those runs failed, so the failure itself is inferred from that spread.

| Owner | Size | Change | Gain |
|---|---|---|---|
| Each leader's line of pushes. A `BTreeMap` takes room for eleven items, and keeps it when it is empty again. | 5.4 KB a shard | Items are boxed, and an empty line frees its trees. | The first push adds 2.0 MiB of live blocks, where it added 5.1. |
| Three huge pages, which the parsing of the command line touched before the node knew that it was small | 6 MiB | Huge pages are off during the parsing. | An empty node holds 4.6 MiB, where it held 8.2. |

So the price of a replica was right, and is unchanged. With both changes the push ended at 34 to 39 MiB in six runs, and the test is no longer an expected failure.

Still there: a `Replica` has 6 KB and lies in a half-empty tree, and its peers take another tree of 7 KB. Boxing both would save about 10 KB a replica.

## Drains

- **A refusal waits for newer sizes.** Tables already had that rule, and a drain now shares it, so its refusal comes a second later. We did not reproduce the failure of [4621](../reviews/4621-three-failures-of-checks.md).
- **A drain keeps the writers' room,** or is refused with a limit that would do. A repair prefers nodes that keep it, and goes on without: writers that have their names lose nothing, and a shard with two replicas is one fault from an outage.
