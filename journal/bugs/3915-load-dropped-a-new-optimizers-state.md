# 3915: `load` dropped the saved state of a new optimizer

**Found by** the tester of upgrades, as a lead.

**How it showed.** A job that restarted with `load({"optimizer": adam, ...})` trained differently from one that had gone on, with no error.

**Cause.** `torch.distributed.checkpoint` loads only the keys that the target has, and an optimizer has no state before its first step. PyTorch's `get_state_dict`, which our example uses, hides that.

**Fix.** `load` gives an optimizer object the entries that the checkpoint has for it. A plain dictionary is still loaded as PyTorch does, since leaving keys out is how a part is loaded.

**Test.** `test_a_new_optimizer_gets_its_saved_state_unless_the_load_fails`.

**Attacked.** A tester found that LBFGS got a part of its state and crashed, that TorchRec's optimizers still lost theirs, and that other shapes were accepted. `load` now refuses whatever state it cannot make a place for, and says how to give the optimizer one.
