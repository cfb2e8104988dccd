# 0213: Checkpoints of wrapped models could not be loaded

**How it showed.** With `get_state_dict` and `set_state_dict` around a DDP or compiled model, `load` restored the rows and then raised `Missing key: 0.stand_in`. And a subclass of `Embedding`
had its own parameters left out of every checkpoint.

**Cause.** The modules overrode `_save_to_state_dict` to save nothing, while `named_parameters` had the stand-in. `load` explained only a `CheckpointException`.

**Fix.** The override is gone. A `state_dict` or a checkpoint without stand-ins still loads. Any failure of the dense half says whether the rows have been restored.

**Tests.** `test_a_checkpoint_of_a_wrapped_model_can_be_loaded`, `test_a_subclass_keeps_its_own_parameters_in_a_checkpoint`, and for 0.2.0 `test_a_checkpoint_without_stand_ins_loads`.
`test_copies_share_the_table_and_no_file_holds_rows` asserted the cause. It now asserts the exact keys with the stand-in, and that this is a single zero.

**Cost.** A `state_dict` has one more key for each module.

**Attacked.** A second reader saved with the real 0.2.0 on two ranks, and loaded with this code: plain, DDP, compiled and FSDP models, bare tensors, keys that are numbers, and ranks with different modules. All load, and so do new ones.
One of 0.2.0 for a subclass with parameters of its own never had those, and is refused before anything is restored. A dictionary whose keys mix numbers and strings could never be loaded, and now fails in `save`.
