# 0663: Clearing a failed save away hid the one that had repeated it

**How it showed.** After the files of the first attempt had been removed, `load` no longer found `again`. A new `save` went into the folder itself, and `load` then gave the older one.

**Cause.** The search for attempts ended at a folder with no claim and no manifest.

**Fix.** It goes on wherever there is a subfolder `again`.

**Cost.** None.

**Test.** `test_a_repeated_save_is_found_once_the_failed_one_is_cleared_away`.

**Attacked.** A further reader read the change, and found nothing.
