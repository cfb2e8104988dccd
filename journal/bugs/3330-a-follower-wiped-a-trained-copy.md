# 3330: A follower wiped a copy that had been made trainable

**Found by** the tester who followed up the others' leads.

**How it showed.** While the source was down, the copy was given `SGD(lr=1)` and trained. When the source returned, all 6,000 rows lost their push, with a running follower and with a restarted one.

**Cause.** A record vouched for a table by its origin alone, and a running follower did not look at the copy's version.

**Fix.** The record's tag now covers whether the optimizer was altered or the rate set, and that rate. So such a table is nobody's copy, even if the rate is put back to 0. Any new version of the copy has it checked again.
That leaves a push that is already under way, and a partition can hold that for the whole outage. Asking the catalog before each push would not close this gap. So the shard's leader refuses a follower's push
that was made before the table's optimizer changed. Pushes already say which version they know, so no message changes.

**Tests.** `test_a_follower_spares_a_copy_that_was_trained_during_an_outage`, `test_rows_that_are_under_way_do_not_land_on_a_trained_copy`, `only_a_followers_push_is_refused_for_being_older_than_its_tables_rate`.

**Cost.** A harmless change of a copy's optimizer needs `--overwrite` once, also if it was made before the upgrade. The map cannot tell it from one that was taken back after training.
