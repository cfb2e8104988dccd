# 4080: A snapshot of a table object held another table

**Found** by the tester of the operator's tools, in 21 of 200 snapshots beside a loop of swaps, and in `embedps.torch.save`.

**Cause.** Objects became names before the flush and the dense half. The cut looked the names up anew.

**Fix.** The ticket's tables are compared with the objects' origins before a row is written, and the call raises if they differ. So a snapshot of objects cuts before it checks the folder, and a refused one leaves its cut for one lease.
At level 1 a ticket has no origins. A table that has been restored and is swapped in just before the cut, and out again just after it, still passes there.

**Test.** `test_a_swap_just_before_the_cut_saves_no_other_table`.
