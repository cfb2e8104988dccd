# 3551: A follower wiped a copy that was trained a second time

**Found by** the tester of recovery.

**How it showed.** A copy was trained, frozen again, and given back with `--overwrite`. After the same training once more, a follower without that option overwrote the rows.

**Cause.** The tag by which a record knows its copy held the present learning rate, so it came back when the rate did.

**Fix.** Once a table's optimizer or rate has been changed, its tag holds its version instead. A follower that alters the copy's wire adopts the new tag, if that was the catalog's only change.

**Cost.** Such a copy needs `--overwrite` again after any other alteration, renaming or restore. So it does if the follower's own alteration coincides with another change of the catalog, or the follower dies before it saves the new tag.

**Test.** `test_a_follower_spares_a_copy_that_is_trained_a_second_time`, `test_a_follower_keeps_a_once_trained_copy_whose_wire_it_alters`.
