# 5220: A factor in a `plain=True` step missed the rows (K15)

**Found by** an earlier tester, and listed as a known issue.

**How it showed.** `p.sub_(p.grad * 0.2)` moved the dense layers by a fifth, and the rows by all of their gradient.

**Cause.** The rows get the gradient itself, and `grad * factor` is the very call of `lr * grad`.

**Fix.** The calls are alike, but their numbers are not. The step follows each multiple of the gradient, and raises unless its factor is the group's rate, a weight of its momentum, or their product.

| Option | Verdict |
|---|---|
| Run the optimizer on a probe beside a plain twin | Not built. No twin exists of an unknown algorithm, and the steps of Lion or Adam do not change with a constant factor, so a loss scale would pass. A factor may also begin after the probe. |
| Refuse the stand-in in every other optimizer | It is exact, but ends `plain=True`, which the manual recommends for Lion and LAMB. |
| Check the factor against the settings | **Chosen.** |

It refuses needlessly if a momentum is a constant in the code, as it was in our own test of Lion, or if it changes with the step. It misses a factor that equals one of those weights, and one that is applied after the gradient was mixed with state or with a multiple of the parameter. The survey of 131 optimizers in [4580](../decisions/4580-the-last-silent-differences.md) was not repeated.

**Test.** The products in `test_a_declared_step_that_clips_pushes_nothing`, in `tests/pytorch/test_torch_declared_steps.py`.
