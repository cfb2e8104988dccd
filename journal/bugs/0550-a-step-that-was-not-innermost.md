# 0550: A step that went on to another pushed before it had clipped

**How it showed.** Clipped to 1, a row moved by 5 if a subclass called `SGD.step(self)`, or `super().step()` in a method of its own, or if a wrapper kept its optimizer in another object. A step that such a wrapper left out pushed all the same. If the inner step never came, the rows never moved.

**Cause.** [395](0395-wrapped-and-second-optimizers.md) knew an outer step only by an optimizer among its attributes, or by the names `super` and `step` in its own code. Nothing checked that the inner step came.

**Fix.** A step is an outer one if it, or any helper that it names, names a `step`. If no inner step has come when it returns, and it has moved the stand-in, it had an algorithm of its own, and the rows are pushed then. If it has cleared them by then, it raises.

**Cost.** It is still a guess from names. A step that is taken for the innermost counts as the optimizer's own algorithm, which does not reach the rows. A push after the step cannot be tried again without stepping the dense layers twice. Each outer step copies the stand-in.

**Test.** `test_a_step_around_another_clips_the_rows`, `test_a_step_that_a_wrapper_leaves_out_pushes_nothing`, `test_a_step_that_has_cleared_what_it_never_pushed_raises`.

**Attacked.** Run with seven algorithms of their own in steps that name another `step`, through `.data` and `_foreach` too. The rows moved once a step in each.
