# 3492: The example advised a useless roll-back

**Found by.** The tester of the PyTorch layer.

**How it showed.** With another number of workers, the job for `torchrun` asked for `--roll-back`, undid saved pushes, and refused again.

**Cause.** Its writers' names hold the number of workers, so the new ones had no positions.

**Fix.** The checkpoint has that number, and the job compares it before it restores any rows.

**Cost.** A roll-back reads the dense half twice.

**Test.** `test_another_number_of_workers_is_refused_before_any_roll_back`.
