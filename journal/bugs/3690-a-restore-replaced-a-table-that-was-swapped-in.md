# 3690: A restore replaced a table that was swapped in while it loaded

**Found by** the tester of [3682](3682-a-restore-gave-an-object-another-tables-rows.md). While `trial` was restored, an operator swapped it with `live`. The restore then dropped the former `live`, which no snapshot held.

**Cause.** The last step replaces whichever table has the name by then.

**Fix.** A rename or a swap that gives a table a staged name ends that restore, in the same entry. A team may end no restore, and level 1 must apply entries as it did, so there the rename is refused instead. A restore of objects also checks their names again after it has staged its tables. Always to refuse the rename would let a dead restore block a rollout for a grace period.

**Test.** `test_a_table_that_is_swapped_in_during_a_restore_is_not_replaced`.

**Cost.** The restore must be run again.
