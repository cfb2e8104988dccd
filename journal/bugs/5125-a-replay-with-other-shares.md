# 5125: Changing `merge_ranks` or the ranks after a crash gave wrong rows

**Found by** the tester of defaults (W114).

**How it showed.** Rank 0 had pushed a batch that rank 1 had not. After a replay with the option on, rows were -3133 and -3433 where -3333 was due.

**Cause.** A position does not say how the ranks had divided the batch.

**Fix.** A rank that merges keeps a mark that identifies its group. A process checks it once for each table, before its first numbered push, and raises if the division has changed while batches are half pushed. Writers that never merge keep no mark, so that they need no second name. The price is that a crash of a merging job of 0.5.0 looks like one without merging. `Checkpoints` trusts such a run, and other loops need `replay=True` once.

**Tests.** `test_merge_ranks_and_the_ranks_change_only_after_a_clean_stop`.
