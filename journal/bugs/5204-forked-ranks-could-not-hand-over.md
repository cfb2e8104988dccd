# 5204: With `ddp_fork`, `fit` raised after all training (H134)

**Found by** the tester of outside libraries.

**How it showed.** The ranks raised errors about options that were not set, and the parent did not get the dense layers.

**Cause.** The launcher hands a bare `state_dict` to the parent through the plugin, which took it for a checkpoint.

**Fix.** That file passes without a snapshot, and loads beside the live rows. Each rank flushes at the end of `fit`, and the parent can save without a `setup`.

**Test.** `test_forked_ranks_hand_the_model_to_their_parent` in `tests/pytorch/test_lightning_checkpoints.py`.
