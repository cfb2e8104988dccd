# 4045: Two tests did not wait for their pause

**Found by** a developer, who read the newest tests for races.

**How it showed.** Only when staged. With the pause 60 ms late, a rank ended all its steps without a failure, so it never resumed the node, and its `close` timed out. With 200 ms, the other test saw no step fail.

**Cause.** The tests sent `SIGSTOP` and went on. A process stops only once one of its threads has been given a core and has taken the signal. On a busy machine, a node answered 5 of 300 pulls that were sent after the signal.

**Fix.** `Site.pause` returns once every thread has stopped. The assertions are the same.

**Test.** `test_one_rank_can_repeat_progress_in_a_join` and `test_a_step_that_raises_has_not_moved_the_dense_layers`, which now pass with both delays.
