# 5314: A restore under new names got training's pushes refused

**How it showed.** The tester of backups let training grow beside a slow `restore --prefix`. A push was refused at 187,000 rows, where 240,000 fit (H128).

**Cause.** A node at its limit gave up only a restore that replaces a table. The others may fill it, because a snapshot must fit the cluster that it came from.

**Fix.** Such a restore or clone is also given up at the limit if the other tables have grown beside it. Sparing only `--drop-first`, as the tester suggested, would fail the restore of a full cluster whose tables were dropped by hand.

**Test.** `test_a_restore_under_new_names_gives_way_to_training`.

The node now acts before the catalog's check at a restore's last step, so the case that covered that check got another message. `test_a_teams_restore_must_fit_at_its_last_step` expects the node's message there, and reaches the catalog's check with room that is only reserved.
