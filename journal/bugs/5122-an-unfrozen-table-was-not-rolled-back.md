# 5122: A table that was unfrozen during a run was not rolled back

**Found by** the tester of the PyTorch connector (W106).

**How it showed.** Without writers, a restart applied three batches twice. A fork left the pretrained table out.

**Cause.** The table was copied as "before its first step" only at the next restart, when it had been trained.

**Fix.** One rank saves the table before the first push, and the others wait for it. Each writer notes its first batch there. The prototype only refused to go back, which stopped a loop without writers that was killed before its next save. The step that unfreezes a table now takes as long as its snapshot.

**Tests.** `test_a_table_that_is_unfrozen_in_a_run_resumes_goes_back_and_forks`, `test_no_rank_trains_an_unfrozen_table_before_it_is_saved`.
