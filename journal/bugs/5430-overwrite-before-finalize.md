# 5430: A table that was taken over before level 4 was overwritten after training

**Found by** the tester of the fixes to backups and copies.

**How it showed.** A follower took a table over before `finalize`, or was of release 0.5.0. A job then trained the table, and the follower's next start deleted all 500 new rows.

**Cause.** The rate was locked only when a table's task began, and only at level 4. A record still vouched for the unlocked table, though its tag does not change with pushes.

**Fix.** A record vouches only for a table that cannot be trained. Any other needs `--overwrite-version`, which below level 4 is used up by setting the same rate again. A running follower locks the rate when the level rises.
So such a follower needs an operator at each restart until then. Refusing to take over any trainable table below level 4 would also stop a *running* follower from overwriting training, which is now a known issue. But it would end fresh rows for the whole of an upgrade.

**Test.** `test_no_follower_overwrites_training_before_finalize`.

**Later.** The running follower is [6400](6400-a-running-follower-overwrote-training.md), whose rule replaces the one above.
