# 666: A hook that clipped through `.data` left the rows unclipped

**How it showed.** A `register_hook` with `grad.data.clamp_(-1, 1)` that returned nothing was not refused.

**Cause.** [552](552-a-hook-on-the-stand-in.md) goes by the gradient's version, which a write through `.data` does not raise.

**Fix.** The hook gets a view of the gradient whose `.data` shares that version.

**Cost.** None.

**Test.** Three more cases of `test_a_hook_that_changes_the_stand_ins_gradient_is_refused`.
