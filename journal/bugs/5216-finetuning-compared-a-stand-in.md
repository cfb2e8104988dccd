# 5216: Lightning's `BaseFinetuning` raised on a stand-in

**Found by** the tester of the PyTorch connector, as a lead.

**How it showed.** Unfreezing any layer raised, if the optimizer had a stand-in or was to get one.

**Cause.** It looks for a parameter in the optimizer with `torch.equal`, and a stand-in has no values.

**Fix.** For that caller, a stand-in equals only itself.

**Test.** `test_finetuning_unfreezes_a_table` in `tests/pytorch/test_lightning_checkpoints.py`.
