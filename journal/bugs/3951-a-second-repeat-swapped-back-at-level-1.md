# 3951: At level 1, the second repeat of a swap swapped back

**Found by** the tester of the fix for identical swaps.

**How it showed.** A request was delayed, its repeat was lost, and then the first arrived. The next repeat reported success, and had swapped the names back.

**Cause.** The lost repeat replaced the record of the plain swap with a keyed one, whose key the catalog had never seen.

**Fix.** The repeat of a swap without a key gets none.

**Test.** `the_repeat_of_a_swap_without_a_key_gets_none` holds only the rule. The tester's case on real processes depends on timeouts of a second, so it was run for the fix and not kept.
