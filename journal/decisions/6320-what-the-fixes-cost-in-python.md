# 6320: What the fixes since 0.5.0 cost in Python

**Problem.** None of them had been timed through the Python client, the PyTorch layer or `Checkpoints`.

**Method.** Both clients took turns against the servers of 0.5.0, on four cores of a busy machine. The old client was a release build. **The new one was the checked build,** with assertions and without LTO, so its figures are upper bounds.

## Steps

`real_step.py` with `ids=100000 nodes=13 shards=12`. These are the worker's CPU in ms for a step, as medians of seven turns.

| Face | 1 table, old and new | 26 tables | 200 tables |
|---|--:|--:|--:|
| `prefetch`, with NumPy | 29.6, 31.3 | 29.6, 30.9 | 32.8, 33.9 |
| `bag`, a module for each table | 17.5, 18.7 | 34.5, 35.2 | 184, 175 |
| `bags`, one collection | 18.1, 18.6 | 19.9, 20.7 | 28.0, 28.7 |

`torch_steps.py` on three nodes and eight shards. These are the least and the greatest of three runs' medians, in ms for a step.

| Case | 0.5.0 | New |
|---|--:|--:|
| 1 table | 2.5 to 2.7 | 2.4 to 3.0 |
| 1 table, `--checkpoints` | 2.8 to 3.0 | 2.9 to 3.3 |
| 26 modules | 33.6 to 38.0 | 35.1 to 39.1 |
| 26 modules, `--checkpoints` | 33.2 to 38.5 | 29.7 to 37.6 |
| 200 modules, `--checkpoints`, one run | 278 | 276 |
| A collection of 26, `--checkpoints` | 4.3 to 5.0 | 5.5 to 6.2 |
| The same, after the change below | 5.0 to 5.5 | 4.8 to 6.0 |
| A collection of 200, `--checkpoints` | 12.7 to 15.6 | 14.8 to 16.9 |
| The same, after the change below | 16.2 to 16.9 | 16.7 to 19.1 |

The collection with `Checkpoints` was the one clear loss. A profile showed 330 more calls in a step than the 2,180 of 0.5.0. The largest part asked of every table whether it had had the step. Now only the tables that the step left out are asked.
The machine's load changed between those rounds, so compare only within a row. About 5 to 10% remain, which the noise and the checked build could explain in part.

## Calls of `Checkpoints`

In seconds, for a collection.

| Call | 0.5.0 | New |
|---|--:|--:|
| The first `resume`, 200 tables, counting their rows one by one | 0.50 to 0.55 | 5.4 to 7.0 |
| The same, counting 16 at once | 0.52 to 0.55 | 1.3 to 1.6 |
| The first `resume`, 26 tables, 16 at once | 0.47 to 0.70 | 1.1 to 1.3 |
| A later `resume`, 26 tables | 0.03 to 0.05 | 0.11 to 0.14 |
| A later `resume`, 200 tables | 0.09 to 0.11 | 0.18 to 0.74 |
| `save`, 200 tables | 0.26 to 0.36 | 0.34 to 0.46 |

The counting came with [bug 6302](../bugs/6302-trained-rows-passed-for-initial-values.md), and the later `resume` pays for the run's mark. With 200 modules, one `save` took 2.45 s in place of 0.69 s. That was a single run, and was not repeated.

## One step in each call of a Ray actor

[Decision 5800](5800-ray-tasks-wait-for-their-pushes.md) had 29 ms in place of 8, with checked servers on busy cores. The call now ends with one flush, so we timed that without Ray, for the same 4,096 rows on release servers.

| Durability | A step | With a flush | The same in 0.5.0 |
|---|--:|--:|--:|
| memory | 1.9 to 2.6 ms | 5.1 to 6.2 ms | 5.0 to 5.5 ms |
| disk | 2.2 to 3.3 ms | 6.2 to 7.3 ms | 6.2 to 8.2 ms |

So the cost is one acknowledgement, which no call can avoid if it is to report a loss. Several steps in a call share it.
