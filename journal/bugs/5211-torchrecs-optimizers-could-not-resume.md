# 5211: A job with TorchRec's optimizers saved, but could not resume (H129)

**Found by** the tester of the PyTorch connector.

**How it showed.** `resume` raised "Different parameter count: 0 vs 7".

**Cause.** TorchRec's load takes only entries that the optimizer has already, and Adam has none before its first step.

**Fix.** The optimizers within are saved by their parameters' names, with the warm-up's count of steps. What 0.5.0 saved of a wrapper is converted when it is read. It lacks the groups, so the rate then comes from the saved scheduler.

**Test.** `test_an_optimizer_and_its_schedule_go_on_exactly` in `tests/pytorch/test_torch_resumed_optimizers.py`.
