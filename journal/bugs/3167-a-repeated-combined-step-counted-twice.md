# 3167: A repeated combined step counted twice

**Found by.** The tester of the PyTorch layer.

**How it showed.** Repeating `CombinedOptimizer.step()` after an outage stepped its first part twice.

**Cause.** Nothing remembered which parts had stepped.

**Fix.** Its step is wrapped. The parts that push go first, and a repeat leaves out those that are done.

**Cost.** None.

**Test.** `test_a_combined_step_can_be_repeated`.
