# 5233: TorchRec's warm-up around a `CombinedOptimizer` lost its place

**Found by** the tester of the trainers' fixes.

**How it showed.** It began again at each resume, and did not go back at a rollback.

**Cause.** `CombinedOptimizer.state` builds a new dictionary each time, so the wrapper's count of steps is in no inner optimizer's state.

**Fix.** The entries of each wrapper with a state of its own are saved and loaded too. 0.5.0 saved that wrapper's `state_dict`, which lacks the count, so the warm-up begins again once after such a checkpoint, as it did in that release.

**Test.** `test_a_warm_up_of_combined_optimizers_goes_on_and_back` in `tests/pytorch/test_torch_resumed_optimizers.py`.
