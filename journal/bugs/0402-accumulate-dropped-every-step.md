# 0402: `accumulate(model, scaler)` dropped every step if only the rows overflowed

**How it showed.** 20 steps of 20 were dropped, and the scale stayed at 65,536.

**Cause.** The scaler saw only a stand-in's gradient of 0.

**Fix.** An overflow makes that gradient NaN during the pass, so all workers skip the step. The scaler is also told directly, since its optimizer may lack the stand-in. The rows are now dropped too if only the model's dense gradients overflow. An `update()` inside the block raises.

**Cost.** With a scaler, the block reads the dense gradients at both ends.

**Test.** `test_a_scaler_backs_off_when_only_the_rows_overflow`, `test_accumulate_drops_what_the_scaler_skips`.

**Attacked.** By reading only. Nothing came of it.
