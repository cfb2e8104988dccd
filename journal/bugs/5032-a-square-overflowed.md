# 5032: A gradient's square overflowed, and its step had no bound

**How it showed.** With a rate of 0.1, a gradient of 1e25 moved an Adagrad weight by 50,000, and one of 1e30 by five billion. The client gave only the warning `HugeGradient`.

**Cause.** The sum of squares saturates at the largest float, so above 2e19 its root is smaller than the gradient that it should bound.

| Option | Verdict |
|---|---|
| Bound the step on the servers | It changes what a log entry does, so it would need a level, and cost every row some work. |
| Refuse such values, as infinite ones are | Release 0.4.0 documents a warning for them, and programs rely on going on. |
| Clip at 2^56 in the client | **Chosen.** The step is then that of exact arithmetic for an optimizer with state for each weight. Row-wise Adagrad gives all clipped values of a row equal steps. |

The client already finds a push's largest value, so an ordinary push pays one comparison. Sums of repeated IDs are clipped too. SGD has no squares, and is left alone. Workers of 0.4.0 keep the bug.
