# 0555: Watching every `GradScaler` broke code that had nothing to do with it

**How it showed.** A pass raised "Set changed size during iteration" while another thread used a scaler. A scaler that was not enabled could no longer step an object without `param_groups`.

**Cause.** The weak sets of scalers and modules were iterated while other threads changed them, and every stepped object was searched for stand-ins.

**Fix.** The sets are copied in one step, and an object without groups has no modules.

**Cost.** None.

**Test.** `test_the_scalers_of_other_threads_do_not_break_a_pass`, `test_a_scaler_that_has_nothing_to_do_with_rows_is_left_alone`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
