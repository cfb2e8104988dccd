# 3427: A fifth snapshot or clone of a table ended the first

**Found by** the testers of tables and of backups.

**How it showed.** Of six clones of one table at once, two or three failed, and so did an earlier snapshot.

**Cause.** A replica kept only four cuts of the same tables.

**Fix.** That bound is gone. Like cuts only give way first when there are 64 in all.

**Test.** `tests/test_team_bounds.py::test_a_few_clones_at_once_end_no_snapshot_and_no_clone`.

**Cost.** A push to a table with many cuts does more work.
