# 5219: Under NCCL, all ranks would have gathered objects on GPU 0

**Found by** the tester of outside libraries, by reading.

**How it showed.** It has not shown, since this layer has never run on a GPU.

**Cause.** PyTorch sends objects through the current GPU. A job that only calls `model.to(rank)` leaves that at 0.

**Fix.** If the process has tensors on exactly one GPU, our collectives and PyTorch's within them run on that one. Otherwise the current one counts, as it does for `finish_roll_back` before the model is built.

**Test.** `test_objects_are_gathered_on_the_gpu_that_has_the_ranks_tensors` in `tests/pytorch/test_torch_slow_ranks.py`, with mocks. **It has not run on a GPU.**
