# 5202: `CheckpointIO` took the rows back inside `keep_rows` (L110)

**Found by** the tester of the PyTorch connector.

**How it showed.** `trainer.test(ckpt_path=...)` in the block erased the last epoch.

**Cause.** `load_checkpoint` never asked whether it was in the block. Two pages of the manual disagreed, and the destructive one won.

**Fix.** It asks.

**Test.** `test_the_rows_stay_inside_keep_rows` in `tests/pytorch/test_lightning_checkpoints.py`.
