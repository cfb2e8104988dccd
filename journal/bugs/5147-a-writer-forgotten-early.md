# 5147: A writer that was forgotten before the second checkpoint began again at 0

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** Fifty batches counted twice.

**Cause.** No position looks like position 0.

**Fix.** A run that begins at 0 writes a note once it has taken more steps than can be unacknowledged, which is 34 by default. Before that the bug remains, as a known issue. A flush after the first step would narrow it, but would wait and raise where no push does. A note before the first push would stop a loop that was killed just then.

**Test.** `test_a_writer_that_is_forgotten_before_the_second_checkpoint_is_noticed`.
