# 0012: Sixteen bits, and eight

A row of 64 floats is pulled once and pushed to three replicas: servers send about 790 bytes for it, receive 800, and
log 790. Fewer bits a value is the one saving that shrinks all three.

## Which forms

`benchmarks/auc.py` trains a small click model on MovieLens-100k with both rows and gradients rounded (5 seeds, paired;
AUC 0.7871 in float32, and seeds differ by about 0.003).

| form | bytes a row | change in AUC |
|---|---|---|
| bfloat16 | 128 | at most 0.00001 |
| 8 bits and a step for the row | 68 | at most 0.00002 |
| float16 | 128 | none; but -0.006 once gradients are 4,096 times smaller |

A loss averaged over a large global batch makes gradients that small, and float16 then rounds them to zero without a
word. So it was never built. The other two do not depend on magnitude. This is one small model: 8 bits would hurt a
row whose columns differ widely in size, which is why bfloat16 stays beside it, and why float32 stays the default.

## How

- The client rounds, once, after summing an ID's repeats. The log holds those bytes, and replicas only widen them: a
  shift, or one multiplication. No CPU's own conversion instruction is used, so none can disagree.
- A packed row is padded to whole 4-byte words. Batches, the log and the bookkeeping of copies did not change at all.
- The server packs as it gathers, and unpacks one row at a time, just before its update.
- Rounding the largest float32 up would give infinity, so packing saturates. The leader refuses a step that could
  overflow.

## What it saves

Bytes a row over all servers, with 3 replicas on disk (`embedps bench --workers 4 --rows 1000000 --wire ...`, 91d3d24
and later). The replicas were identical after each run.

| form | sent | received | written to disk |
|---|---|---|---|
| float32 | 785 | 802 | 829 |
| bfloat16 | 401 | 418 | 409 |
| 8 bits | 222 | 238 | 229 |

Both are kept. With 3 replicas in memory and 12 unpaced workers, float32 moved 2.63 million rows a second, bfloat16 3.87
and 8 bits 5.14, at 1,503, 1,021 and 777 server ns a row (80fa054, single runs of 6 s on a virtual AMD EPYC).

## The client's own cost

The same step of 600,000 IDs showed that bytes were not the Python worker's first problem. On a 32-core x86 machine,
with four cores for the worker and float32 (`benchmarks/full_step.py`, three runs each; medians of each run in ms):

| | `result()` | `prefetch()` | `push()` | steps a second | CPU ms a step |
|---|---|---|---|---|---|
| one thread, the system's allocator (69542c5) | 57-63 | 26-32 | 95-112 | 3.9-4.3 | 254-280 |
| up to four threads, buffers reused (c9e5a84) | 19-21 | 12-15 | 21-26 | 8.8-9.5 | 200-205 |

That still missed ten steps a second, since a step also computes for 50 ms. So fcda651 moved the work of `result()` into
the background, where it overlaps the computing. At 80fa054 one run of 10 s then made 10.00 steps a second, on 1.79
cores, with a median wait of 41 ms and a p99 of 52.

- IDs are dealt to shards first and deduplicated there, so each index fits the cache and a thread can take a shard.
- We guessed that changing the allocator would end the page faults. It gives back anything over 32 MiB at once, which
  is exactly a step's rows, until told otherwise.
- NumPy's rows start within a cache line, so 256 bytes span five lines. Fetching four ahead left two thirds of the
  summing loop waiting for the fifth.
- None of this made small steps cheaper. With 12 unpaced workers the client took 452, 444 and 450 ns a row before, and
  425, 471 and 559 after.
- A step makes one pull and one push to each shard, whether it has 1 table or 30: 24 requests on 12 shards in both.
