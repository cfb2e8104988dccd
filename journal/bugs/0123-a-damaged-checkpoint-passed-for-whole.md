# 0123: `recover` dropped all rows behind one bad byte, though sound checkpoints existed

**How it showed.** 16,029 of 20,000 old rows read as initial values, and the command exited with 0. Two other nodes had them all.

**Cause.** A replica that was loading for `recover` took damage for the end of the checkpoint.

**Fix.** The node refuses the order, and reports that checkpoint as damaged until it restarts. The next plan takes another. A damaged one is taken only if no sound one has a push, and the plan and the order then say so.

**Test.** `test_recover_takes_a_sound_checkpoint_rather_than_a_damaged_one`, `test_a_damaged_checkpoint_is_used_only_once_the_plan_has_said_so`, `a_damaged_checkpoint_is_taken_only_if_no_sound_one_has_a_push`.

**Cost.** One more run of the command for each damaged checkpoint.
