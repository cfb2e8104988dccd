# 5234: Lightning's `test` raised on several ranks

**Found by** the tester of the trainers' fixes.

**How it showed.** After `fit` under `ddp`, `test` raised that a stand-in has no memory.

**Cause.** Outside `fit`, Lightning broadcasts the parameters by the function's name in `torch.distributed.utils`, and we had wrapped only DistributedDataParallel's import of it.

**Fix.** Both names are wrapped. That uncovered a second bug, which the tester had foreseen: forked ranks hand their dense layers to the parent only after `fit`, so a `test` of an earlier checkpoint would have left the parent's layers beside other rows. They now hand them over after any run that has loaded a checkpoint.

**Test.** `test_two_ranks_resume_and_test` and `test_forked_ranks_hand_the_model_to_their_parent` in `tests/pytorch/test_lightning_checkpoints.py`.
