# 0553: A norm for the log let a wrong scaling through

**How it showed.** After `m = grad.abs().max()` and `grad.norm()`, `grad.div_(m)` divided 100 rows by 10 instead of 1. `grad.norm(dim=-1)` gave the norm of all rows, where the loop meant each one's.

**Cause.** Any norm wiped out the note that the stand-in had been misread, and a norm's `dim` was ignored.

**Fix.** Only `clip_grad_norm_`, which scales by its own norm and nothing else, wipes it out. A norm along a dimension is a misreading.

**Cost.** A loop that logs the largest gradient and then clips by hand is refused.

**Test.** `test_a_scaling_by_what_the_stand_in_cannot_tell_is_refused`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
