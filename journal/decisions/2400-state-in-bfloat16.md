# 2400: Optimizer state in bfloat16

**Problem.** State is half of a row with Adagrad, and two thirds with Adam or FTRL. So [float16 weights](0070-float16-and-small-tables.md) saved those tables only a quarter or a sixth.

| form | why, or why not |
|---|---|
| float16 | The square of a gradient of 1e-4 is below its least value, and a busy row's sum passes its greatest. |
| bfloat16, rounded to the nearest | A sum stops growing after 256 like terms, and Adam's decay by 0.999 never moves a value. |
| **bfloat16, rounded at random** | It has float32's range, and is right on average. Only this one was built. |

A small step adds a variance of its size times the distance between two values. Over a whole sum, that predicts a deviation of 5%, whatever the number of steps.
After 20,000 steps with gradients of 1e-12, 1 and 1e6, sums deviated by 4.2 to 5.4%, and their mean by under 0.3%. The way that a weight had gone deviated by 0.6 to 1.4%.

- The rules are unchanged: a row's state is widened, updated and rounded. The random bits are those of float16 weights, for further columns.
- FTRL solves its weights from its state, which would give them 8 bits. So each step first refits `z` to the weight, and the stored `z` matters only while the weight is zero.
- Assignments round to the nearest, so restores and imports are exact. Adam's count of steps stays float32.
- SGD and row-wise Adagrad refuse the setting, since it would save nothing.

**Quality.** `benchmarks/quality.py --state --steps 10000` trains [the two towers](../measurements/1663-what-fewer-bytes-cost-a-model.md) on a real server. That is one model, for a tenth of its usual steps.

| | test loss with float32, for each of three seeds | change with bfloat16 |
|---|---|---|
| Adagrad | 3.9430, 3.9403, 3.9455 | +0.00002, +0.00004, -0.00001 |
| Adam | 4.1152, 4.1160, 4.1199 | -0.00003, -0.00004, +0.00003 |
| FTRL | 3.9728, 3.9739, 3.9762 | -0.00004, +0.00003, -0.00001 |

**Speed.** One program linked the `table` crates of 0.3.0 and of this release, and timed updates of 1,000 rows by turns, on a busy AMD EPYC. These are nanoseconds for a row, and only a guide.

| Adagrad | width 16 | width 64 |
|---|---|---|
| float32 in 0.3.0, float32 now, bfloat16 with one loop for all widths | 25, 25, 49 | 40, 40, 65 |
| the same, with **a loop for each usual width** | 20, 20, 25 | 29, 30, 37 |

**What I guessed wrong.** Row-wise Adagrad at width 16 went from 19 to 31 ns, and I blamed my change. In the next build it was 0.3.0 that took 10 ns more.
`add_lanes` stores a 64-byte vector on the stack and loads its quarters, and nothing aligned it. Aligned, widths 16 and 32 took 28 and 23 ns, against 0.3.0's 41 and 39 in the same run.
