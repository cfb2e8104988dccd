# 4060: A computed zero was taken for a clear

**Found by.** The tester of clients.

**How it showed.** After `p.grad = g - g.mean()`, or a sum of gradients that were kept over `zero_grad()`, the dense layers trained and the rows did not. Nothing raised.

**Cause.** Any tensor of zeros counted as a clear. But the stand-in's gradient has one element, and a kept one reads as 0, so such results come to zero.

**Fix.** Once the program has computed with gradients that were not pushed, or with a kept one, only `None` can be assigned until the next step. Norms and tests for overflow of the present gradient do not count. A scaling by hand after a read of a kept gradient is refused too.

**Test.** `test_a_computed_gradient_that_comes_to_zero_is_refused`.

**Cost.** A loop that reads `grad.abs().max()` and then drops the batch by assigning zeros now raises. `zero_grad()` works in both forms.
