# 4081: A repeat swapped the retired table back in

**Found** by the tester of the operator's tools. A swap timed out but had happened, a third table got the second name, and the repeat swapped again.

**Cause.** The fix of 3369 recognized the swap only by the table that it had given the second name.

**Fix.** Either table counts. The repeat raises and changes nothing. If others have given both names to other tables, it still swaps those.

**Test.** `only_a_prompt_call_for_the_same_tables_passes_for_a_repeat`.
