# 5432: The retry of a swap from a new client swapped back

**Found by** the tester of the fixes to backups and copies.

**How it showed.** A function connected and swapped, timed out, and was called again. The traceback kept the first client alive, and the old table was live again.

**Cause.** A swap's note stayed locked while its client lived, so the second client counted as a rival.

**Fix.** A note is locked only during a call, and the next call of any client completes its change. A true rival's swap would then be swallowed. So the completion is written into the note, which the first client still has open, and that client's next call is a new swap.
A refusal was the other choice, but it would fail the plain retry that the manual asks for.

**Test.** `test_a_new_client_completes_the_swap_of_one_that_is_still_open`.

**What has no fix.** A retry by name from another machine is, byte for byte, the request of a user who means the table that now has that name. The first caller's machine is the only place that knows of its doubt, since its change did succeed.
A catalog could refuse every drop by name after an earlier one until the first caller confirms its answer. But a caller that died would then block the name for good, and any time limit is a guess. A call that names its table is exact.
