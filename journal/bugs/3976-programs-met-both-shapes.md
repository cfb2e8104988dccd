# 3976: Programs met both shapes of the stand-in

**Found by.** The tester of the fix of [3824](3824-rows-were-taken-for-a-bias.md).

**How it showed.** `p.grad = p.new_zeros(p.size())` and `zeros_like(p).copy_(p.data)` raised, unlike in 0.3.0. In a closure or a compiled function, clipping all matrices left out the rows.

**Cause.** `data` was a real matrix, and a gradient had to be a vector. All code below a `step`, and all traced code, counted as an optimizer's.

**Fix.** `data` is a vector that reads as a matrix, and a gradient may have either shape. A closure counts as the program, and so does its code that is traced outside a step.
A graph break also gave the right shape, but made `fullgraph=True` raise. Showing a matrix to all traced code, PyTorch's included, broke compiled autograd.

**Tests.** Those of zeros, backups, clipping and graphs in `test_torch_dimensions.py`.

**Left.** The gradient, saved values and results of operations are vectors, as is `data` in compiled code. So comparisons with `p.shape` fail, and operations that need a matrix raise.
The closure of a third party's optimizer that holds no module also sees a vector. A real matrix would cure these, but breaks saved states ([3493](../decisions/3493-the-stand-in-stays-a-vector.md)).
