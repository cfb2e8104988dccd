# 5217: Accelerate's clipping raised on several ranks

**Found by** the first test of Hugging Face's Trainer on two ranks.

**How it showed.** The first step raised that the gradients were read under DistributedDataParallel. The Trainer clips by default.

**Cause.** Accelerate builds its clipping from `get_total_norm`, and the ranks exchanged their norms only within PyTorch's `clip_grad_norm_`.

**Fix.** Accelerate's function counts as clipping too.

**Test.** `test_two_ranks_resume` in `tests/pytorch/test_hugging_face_checkpoints.py`.
