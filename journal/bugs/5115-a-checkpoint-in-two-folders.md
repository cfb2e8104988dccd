# 5115: `save` confirmed a checkpoint whose ranks wrote to different folders

**Found by** the tester of the PyTorch connector (L106).

**How it showed.** Two ranks had one relative path and different working folders. `save` returned True, and `roll_back` raised.

**Cause.** Each rank checked only its own part.

**Fix.** Before anything is saved, every rank reads the record that rank 0 has just written. Before an old checkpoint is deleted, rank 0 checks that the new one is whole.

**Tests.** `test_ranks_that_do_not_share_the_folder_save_nothing`.
