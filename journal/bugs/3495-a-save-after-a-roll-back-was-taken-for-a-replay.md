# 3495: A save after a roll-back was taken for a replay

**Found by.** The tester of the PyTorch layer's fixes.

**How it showed.** After `resume` and a `load` of an earlier step, `save` raised until the job was back at its old position.

**Cause.** The position that `resume` had found outlived the restore.

**Fix.** `load` forgets it.

**Cost.** After `client.restore`, or another client's restore, the job must still call `resume` again.

**Test.** `test_a_save_after_a_roll_back_is_not_taken_for_a_replay`.
