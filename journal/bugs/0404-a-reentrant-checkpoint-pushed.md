# 0404: A lookup in a reentrant activation checkpoint pushed by itself

**How it showed.** With Adagrad a row moved by -1.71 instead of -1.

**Cause.** The checkpoint's nested pass was taken for a `backward()` of its own.

**Fix.** A lookup that is made during a pass remembers it. The nested pass hands its gradients to that one, which pushes once. Rows that were looked up before the pass, and that the checkpoint takes from a closure, have no way to it. Without `attach` or `accumulate` they are refused.

**Cost.** None.

**Test.** `test_a_row_takes_one_step_with_activation_checkpoints`, `test_checkpoints_within_checkpoints_make_one_push`, `test_rows_that_a_reentrant_checkpoint_takes_from_a_closure_are_refused`.

**Attacked.** By reading, and by running the random loops again. Nothing came of it.
