# 4073: A follower refuses its own restored copy

**Found by.** The tester of clients.

**How it showed.** The destination's whole snapshot was restored after the copy had been dropped, or into a new cluster. The follower exited, since the table was not recorded as its copy. A restore in place works.

**Cause.** From reading: `record::tag` is of the table's origin, which is new then.

**Fix.** None was tried. The message names `--overwrite`.

**Tests.** `test_a_follower_goes_on_after_its_copy_is_dropped_and_restored` is expected to fail.
