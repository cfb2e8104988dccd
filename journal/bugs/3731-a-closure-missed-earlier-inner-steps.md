# 3731: A closure missed earlier inner steps

**Found by.** The tester of the PyTorch fixes.

**How it showed.** A wrapper handed its closure to each part. The second call read the first table's old rows, even after a flush.

**Cause.** As in 3730.

**Fix.** As in 3730. A table that both parts share still takes one step, after the second.

**Tests.** `test_a_closure_sees_the_inner_steps_before_it`.

**Cost.** As in 3730.
