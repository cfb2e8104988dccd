# 1600: One layout for a step

**Problem.** A real model's step has 600,000 IDs in up to hundreds of tables on 512 shards. Against stub nodes, 656121a spent twice as much
CPU on 200 tables as on one. Its plans allocated for each table and shard, and it parsed every section three times under the client's
lock, to count the lag. It also copied every row twice outside the kernel.

**Choice.** A `Layout` holds each table's distinct IDs by shard, in four flat arrays. Every pull and push is planned from one. PyTorch
keeps one for both, and its rows in one matrix for each width, in the wire's order. Sockets read into that matrix and write from it.

## Result

`benchmarks/real_step.py`, with 513 stub nodes on six cores and the worker on four, on a quiet virtual EPYC (Zen 3). The versions took turns.
These are the worker's CPU ms for a step, in three runs. PyTorch's GPU is simulated: its kernels are free.

| | 656121a | now | median share | target |
|---|---|---|--:|--:|
| bare sockets | 73, 50, 68 | | | |
| PyTorch, 1 table | 153, 196, 182 | 111, 119, 116 | 0.64 | 0.7 |
| 26 tables | 178, 202, 192 | 106, 119, 124 | **0.60** | 0.55 |
| the same, against bare sockets | | | **1.8** (1.45 to 2.4) | 1.6 |
| the same in bfloat16, against the old float32 | | 74, 83, 83 | **0.42** | 0.4 |
| 200 tables | 337, 378, 383 | 123, 144, 138 | **0.37** | 0.3 |
| 200 of mixed widths | | 133, 153, 156 | | |
| NumPy, 1 table | 194, 232, 232 | 179, 216, 214 | 0.92 | |
| 26 tables | 214, 259, 239 | 189, 222, 217 | 0.88 | |
| 200 tables | 350, 410, 371 | 181, 220, 208 | 0.54 | |

So 200 tables cost 1.11, 1.21 and 1.20 times what one does in PyTorch, and 1.01, 1.02 and 0.97 times in NumPy. The target was 1.2.

**Why the bold targets are missed.** The kernel has 55 to 70% of the time. A step makes about one write and three reads for each shard, so few
calls are left to save. With 200 tables, finding the distinct IDs takes 7 ms. The 100,000 sections take about 14 ms: their headers and IDs are written
for the pull and again for the push, and the kernel gathers 400 pieces for each shard. A batch with all IDs in front of all values would
remove most of that, but batches are stored in logs.

## Each change by itself

These are single runs in turns on a busy machine, so small differences mean little.

| change | case | before | after |
|---|---|--:|--:|
| write requests table by table, not shard by shard | NumPy, 200 tables | 248 | 188 |
| | matrices, 200 tables | 135 | 123 |
| fetch the ends of the next shards' batches ahead | matrices, 200 tables | 110 | 103 |
| rows in place and one layout, against NumPy's copies and two | 1 table | 164 | 98 |
| check arrays without `np.require` | NumPy, 500 IDs in 200 tables on 8 shards | 3.2 | 2.0 |

The first two rows include [reading ahead](1601-one-write-and-one-read-for-a-node.md), which changed nothing with one table.

**A wrong guess.** The first version went shard by shard, and fetched ahead across sections. But each section of five rows then touched
another table's arrays, and NumPy gives small arrays small pages, so it missed both the cache and the TLB.

## Real nodes, and small steps

These are single runs in turns on a busy machine too. On three real nodes with 512 shards, PyTorch's step cost the worker 88 ms with one table and 125 with 200,
against 135 and 339 in 656121a. The servers set the pace there: they spent a second or more on a step.

On 8 stub shards, with 26 tables, a step costs so many ms of CPU:

| IDs | bare sockets | NumPy | `EmbeddingBagCollection` | the same with a `KeyedJaggedTensor` | `EmbeddingCollection` | 26 separate modules |
|--:|--:|--:|--:|--:|--:|--:|
| 500 | 0.5 | 0.8 | 4.5 | 3.7 | 4.9 | 31 |
| 16,384 | 2.0 | 3.7 | 7.8 | 6.0 | 8.3 | 32 |

The worst gap is Python's work for each module. It took 20 ms in 656121a. On a real CPU in place of the simulated GPU, it takes 23 ms and took 22.

## Decisions

- **Gradients are gathered by `writev`.** A prototype had the GPU leave gaps for headers and IDs, and reached 0.27 with 200 tables on another machine.
  That needs one more kernel, which a simulated GPU does not pay for, and one buffer over all widths.
- **A push borrows its matrix only while fewer than four are unanswered.** Otherwise one stuck shard would hold sixteen whole matrices of pinned memory.
- **One answer for each shard may land in the matrix.** A hedge's answer is copied there after the landing has been shut, so the loser writes nothing late.
- **The lag lists calls by table.** A push now counts on every shard that it touches, even if that shard has no row of the table. That is slightly stricter, and is what the docs say.
  Counting sections lazily would not have helped a client that is always at its bound.
- **A prefetch no longer waits until the push before it is sent,** unless `max_unacknowledged` pushes are unanswered. Only then could its rows lack one too many.
  Waiting for the push before the last would have raised the bound by one.
- **NumPy lays a step out twice,** since its pull and its push may have other IDs. Remembering and comparing them could save at most 3%.
