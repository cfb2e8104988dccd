# 0666: A hook that clipped through `.data` left the rows unclipped

**How it showed.** A `register_hook` with `grad.data.clamp_(-1, 1)` that returned nothing was not refused.

**Cause.** [552](0552-a-hook-on-the-stand-in.md) goes by the gradient's version, which a write through `.data` does not raise.

**Fix.** The hook gets a view of the gradient whose `.data` shares that version.

**Cost.** None.

**Test.** Three more cases of `test_a_hook_that_changes_the_stand_ins_gradient_is_refused`.

**Attacked.** Run with 16 hooks that write and 6 that only read, those that write both with and without `attach`. Masks, `out=` and `_foreach_mul_` through `.data` are refused. Views, NumPy and the node's hooks were not: [758](0758-hooks-that-wrote-unseen.md).
The three cases of its test are as strict as the others.
