# 3369: An old timeout swallowed a swap, and a repeat put a third table live

**Found** by two testers, in the fix of 3070.

**Cause.** A swap that had timed out was remembered until the very same call came again, however much later. It was recognized only if both tables were still there, and otherwise made anew. Calls that were under way at once shared that memory too.

**Fix.** The memory belongs to one call at a time. It ends when the client renames or drops one of the names. A call passes for a repeat only within a minute, and for the same two tables.
If the swap has happened and the call is no such repeat, nobody can tell what is meant. It then raises and changes nothing, and the next call swaps.

**Tests.** `test_a_swap_that_timed_out_is_completed_once_and_swallows_no_other`, and one in `socket/renames.rs`.
