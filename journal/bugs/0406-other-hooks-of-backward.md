# 0406: `backward()` failed with an optimizer in backward, or with compiled autograd

**How it showed.** It raised an `AttributeError` inside the package, or an assertion of Dynamo's.

**Cause.** The end of a pass assumed that the stand-in still had its gradient, and Dynamo traced our hooks.

**Fix.** That gradient may be gone, and the hooks are not compiled. Ours also runs before the stand-in's others, so an attached optimizer that steps in one finds the rows' gradients.

**Cost.** None.

**Test.** `test_backward_pushes_whatever_else_hooks_into_it`, `test_an_attached_optimizer_may_step_in_backward`.

**Attacked.** Its tests were run with the hooks of [551](0551-a-hook-that-clips-before-the-step.md) and [552](0552-a-hook-on-the-stand-in.md). Nothing came of it.
