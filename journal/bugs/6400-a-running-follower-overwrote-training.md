# 6400: Before `finalize`, a running follower overwrote training

**Found by** the tester of the fixes to backups and copies, and left open in [5430](5430-overwrite-before-finalize.md).

**How it showed.** A follower took over a table with a learning rate in a cluster at level 3. A job trained the table, and the follower wrote the source's rows over that training.

**Cause.** Pushes change nothing that a follower sees, and only level 4 can make the shards refuse them.

**Fix.** Below level 4 a follower refuses any table whose rate is not 0. Training then needs a change of the rate, which the follower sees at every level.
We had rejected a refusal because it would end fresh rows for a whole upgrade. That was wrong, since `set_lr(0)` is a way out that works at once.
The follower could set that rate itself, but a job that it did not know of would then train nothing in silence.
The rule replaces two others: using up a version by setting the same rate again, and watching for `finalize` in each round. A restart no longer needs an operator each time.

**Test.** `test_no_follower_overwrites_training_before_finalize`. It replaces the test of 5430, which took a trainable table over at level 3, and keeps its checks of a restart.
