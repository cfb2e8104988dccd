# 1631: One matrix for a PyTorch step

**Problem.** The modules held rows and gradients by table. With 600,000 IDs on 512 shards, 200 tables cost a worker 2.8 times the CPU of one, and clipping under DDP took four collectives for each.

**Choice.** A lookup fills one matrix for each dim and wire, in the order of the network. Its gradient keeps that layout, so the push plans nothing. One kernel pools all features of a mode.
Accumulation, tied modules and split batches all need the union of some layouts, and get it from the client's own planner. Clipping takes three collectives for all modules, or three for each with `foreach=False`.
Tables are known by their origin, since after a swap of names two modules would have summed the gradients of different tables.

docs/benchmarks.md has the results. **No GPU could be had, so nothing here has run on CUDA.** The packing that a GPU would do is tested on a CPU, against the client's.

## What each step gained

These are single runs on a busy machine, in ms of the training thread for 600,000 IDs.

| | 26 tables | 200 tables | 200 in a `KeyedJaggedTensor` |
|---|--:|--:|--:|
| 656121a, beside a simulated GPU | 12.2 | 66 | 32 |
| one matrix | 5.5 | 13.9 | 6.2 |
| and one walk of the batch for the check of reused buffers, and no dispatch for an optimizer's reads | 4.6 | 9.2 | 4.9 |

## A wrong guess: one kernel is faster everywhere

On a CPU it was slower. PyTorch's gradient sorts the IDs, and its new matrix of 120 MB is faulted in at each step, while 26 small ones fit in the cache.

| the gradient of 600,000 IDs, on one thread | ms |
|---|--:|
| 26 calls of `embedding_bag` | 87 |
| one call | 203 |
| a sparse product, into reused memory | 88 |
| a native loop, into reused memory (chosen) | 46 |

## Small steps

CPU in ms for a step with `prefetch` on eight stub shards, with real kernels on the CPU. These are the ranges of three runs in turn, on a quiet AMD EPYC.

| | 500 IDs: 656121a | now | 16,384 IDs: 656121a | now |
|---|---|---|---|---|
| NumPy, one table | | 0.7 to 0.9 | | 3.6 to 4.4 |
| `Embedding` | 3.4 to 4.2 | 3.2 to 4.3 | 8.6 to 11.6 | 8.4 to 9.1 |
| `EmbeddingBag` | 3.7 to 4.4 | 3.8 to 4.3 | 9.9 to 11.7 | 7.1 to 8.7 |
| `EmbeddingBagCollection`, 26 tables | 13.5 to 15.0 | 4.3 to 6.0 | 20.4 to 22.8 | 10.4 to 11.7 |
| `EmbeddingCollection`, 26 tables | 12.5 to 15.3 | 4.9 to 6.5 | 19.0 to 22.7 | 10.2 to 11.6 |
| 26 separate `EmbeddingBag`s | 24.2 to 27.3 | 24.5 to 28.2 | 31.4 to 35.6 | 32.6 to 36.2 |

Separate modules gained nothing. Each costs about a millisecond, spread over dozens of small calls into PyTorch.
Beside a simulated GPU they at first took 1.5 times the CPU of 656121a, while each waited for its own copies. With one wait for all they take 1.07 to 1.22 times, in three runs of a build without LTO on a busy machine.

## What overlapping the pull with the push costs a model

The MovieLens example ran with four workers on three real nodes, with five seeds. The table gives the change in test AUC from a pull that waits for the push.
Beside a GPU the push leaves later, so in the second row each was delayed by 15 ms.

| | after one epoch, mean | at the end, mean | at the end, range |
|---|--:|--:|---|
| overlapped | +0.0007 | +0.0004 | +0.0001 to +0.0007 |
| overlapped and delayed | -0.0013 | -0.0003 | -0.0011 to +0.0004 |

## Rejected

- **Watching only some of a batch's tensors for reuse.** That check is a large part of what 200 separate tensors still cost. But a loader's overwrite would be noticed some wrong pushes late.
- **Teaching TorchRec's pipelines our modules.** They prefetch only for its sharded modules. `TrainPipeline` is a hundred lines on `prefetch`.

The layer was meant to shrink. With this, entry 1630, the pipeline and `lookup`, it grew from 3,870 lines to 4,840.
