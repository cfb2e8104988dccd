# 0556: A loop with `accumulate` was not told that the rows ignore its scheduler

**How it showed.** Without `attach`, no warning came of a changed rate if the passes were in `accumulate`.

**Cause.** The rate is compared only at steps that follow a push, and the block's push was not counted.

**Fix.** It is counted.

**Cost.** None.

**Test.** `test_a_loop_with_accumulate_is_told_of_its_changed_rate`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
