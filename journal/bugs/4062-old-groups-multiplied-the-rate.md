# 4062: A state with old groups multiplied the rows' rate

**Found by.** The tester of clients.

**How it showed.** An optimizer was made with the biases' old rate and a fifth of the matrices'. After it had loaded a state of 0.3.0, the rows stepped five times too far.

**Cause.** [3975](3975-a-regrouped-state-lost-its-full-rate.md) concluded from the biases' group alone that the whole optimizer was made as before.

**Fix.** The guessed full rate is taken only if it puts both saved groups at the same share of their full rates. Otherwise the first step raises before it changes anything, and says what to set.

**Test.** `test_old_groups_do_not_make_the_rate_of_the_rows_jump`.

**Cost.** An old run that lowered its two rates by hand, by different factors, must now set `embedps_full_lr` once. Its state is the same as that of the wrong case, so no rule can tell them apart. Two rates of `test_old_groups_go_on_with_rates_set_by_hand` now expect that error first, and then the same step as before.
