# 5314: A restore under new names got training's pushes refused

**How it showed.** The tester of backups let training grow beside a slow `restore --prefix`. A push was refused at 187,000 rows, where 240,000 fit (H128).

**Cause.** A node at its limit gave up only a restore that replaces a table. The others may fill it, because a snapshot must fit the cluster that it came from.

**Fix.** Such a restore or clone is also given up at the limit if the other tables have grown beside it. Sparing only `--drop-first`, as the tester suggested, would fail the restore of a full cluster whose tables were dropped by hand.

**Test.** `test_a_restore_under_new_names_gives_way_to_training`.
