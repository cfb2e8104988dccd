# 5236: `load_best_model_at_end` inside `keep_rows` raised after all training

**Found by** the tester of the trainers' fixes.

**How it showed.** Hugging Face's Trainer trained to the end, and then failed to load its best model.

**Cause.** The block keeps the rows, so that load would join layers and rows of different steps. Only the load itself checked that.

**Fix.** `train` refuses the pair at once, and names the way out. Taking the rows back regardless would discard training inside a block that asks to keep it.

**Test.** `test_the_best_model_is_refused_inside_keep_rows_before_any_training` in `tests/pytorch/test_hugging_face_checkpoints.py`.
