# 5118: One table that was swapped, or dropped and restored, missed samples

**Found by** the tester who reproduced the known issues (W102, K13).

**How it showed.** That table ended with 320 of 800 samples, and the other with all.

**Cause.** A new origin was taken for a harmless swap, and a lag of over 16 batches for a rare table.

**Fix.** All tables must have one run's mark, and be within a replay of each other. Otherwise `resume` raises.

**Tests.** `test_one_table_of_an_abandoned_line_is_not_mixed_with_the_others`, `test_a_clone_that_training_has_left_behind_is_replayed_or_must_be_adopted`, `test_a_dropped_table_is_not_trained_anew_beside_the_others`.
