# 4061: Hooks and compiled closures saw a vector

**Found by.** The tester of clients.

**How it showed.** Clipping all matrices left out the rows in a compiled closure, in a closure or hook of a compiled step, in an inner optimizer's hook, and in a subclass's own `step`.

**Cause.** All code that was traced below a step counted as the optimizer's, as did all code below a custom `step`.

**Fix.** Traced and real frames are judged by one rule, innermost first. A step's hook counts as the program, as its closure does.

**Test.** `test_closures_and_hooks_clip_the_rows_with_the_matrices`.

**Left.** An optimizer's own `step` still sees a vector (`known_issues/test_torch_stand_ins.py`). Its frames do not tell a choice of what to clip from its algorithm. Two ways were considered and not built. A matrix there would change the shape of its saved state, and would not match the gradient. A check in `clip_grad_norm_` cannot tell that the rows were left out by mistake.
