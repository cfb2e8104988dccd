# 5200: Replacing Lightning's link deleted the best checkpoint's rows (L108)

**Found by** the tester of the PyTorch connector.

**How it showed.** With `save_last="link"`, a resume and one worse epoch left the best file without its rows.

**Cause.** The record named files by their resolved paths, so a write to the link counted as a write to its target.

**Fix.** Only the folder is resolved. The new file is renamed over the link, so nothing writes through it. Rows go only with a file that we have deleted or replaced ourselves: one that was missing may have been moved, and keeps its rows.

**Test.** `test_a_file_keeps_its_rows_when_a_link_to_it_is_replaced` in `tests/pytorch/test_lightning_checkpoints.py`.
