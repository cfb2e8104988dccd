# 3488: Scalings by hand gave another gradient

**Found by.** The tester of the PyTorch layer.

**How it showed.** A division by the root mean square used the whole norm. Changes through `_grad` or NumPy never reached the rows.

**Cause.** Any square passed for a norm, and two ways to the gradient were not watched.

**Fix.** Only the whole sum of a square is a norm. A scaling after any other use of it, or after `numel`, raises. `_grad` is `grad`, and the array is read-only.

**Cost.** Those loops raise, and so does one that calls `numel` for another reason between `backward()` and a scaling by hand.

**Test.** `test_a_scaling_by_hand_is_right_or_refused`.
