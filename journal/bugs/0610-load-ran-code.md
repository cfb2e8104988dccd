# 0610: `embedps.torch.load` ran code from the folder

**How it showed.** A swapped `.metadata`, with its checksum changed to match, ran its code in the rank that holds the cluster's secret.

**Cause.** `torch.distributed.checkpoint` unpickles that file, and every value that is no tensor.

**Fix.** `.metadata` is read by an unpickler that knows only the classes that describe a checkpoint, and other values with `weights_only=True`. The trial before the restore reads those values too, so a refusal changes nothing.

**Cost.** Other objects need `add_safe_globals` or the new argument `weights_only=False`, and `save` warns of them. So does any load with PyTorch before 2.6, whose `weights_only` is not safe.

**Test.** `test_loading_a_checkpoint_runs_none_of_its_code`, `test_a_value_that_is_no_plain_data_is_loaded_only_on_request`.

**Attacked.** Run with made-up pickles, eight schedulers, a scaler, random states, `get_state_dict` and `fully_shard` on two ranks. That found [660](0660-a-checkpoint-changed-classes.md) and [661](0661-a-rate-from-numpy.md). Tensors still rest on PyTorch's own `weights_only`.

**Reverted.** With plain unpickling put back, both tests fail.
