# 5432: The retry of a swap from a new client swapped back

**Found by** the tester of the fixes to backups and copies.

**How it showed.** A function connected and swapped, timed out, and was called again. The traceback kept the first client alive, and the old table was live again.

**Cause.** A swap's note stayed locked while its client lived, so the second client counted as a rival.

**Fix.** A note is locked only during a call, and the next call of any client completes its change. A true rival's swap would then be swallowed. So the completion is written into the note, which the first client still has open, and that client's next call is a new swap.
A refusal was the other choice, but it would fail the plain retry that the manual asks for.

**Test.** `test_a_new_client_completes_the_swap_of_one_that_is_still_open`.
