# 5822: A cursor misses another table under a name of two renames ago

**Found by** the author of the fix of [bug 5806](5806-a-cursor-missed-a-swap-that-was-taken-back.md), as a guess, and shown by its reviewer.

**How it showed.** A table was renamed twice. Another took its first name and gave it up, and the table was renamed back. A reader that had applied the other's rows went back to its saved cursor, and kept them.

**Cause.** A name fence remembered only the table's last rename, so it did not move when an older name was taken.

**Fix.** Commit d3c0ca85 made the fence remember 64 renames, for the sake of pushes. The reviewer had run an older build, and we noticed when the expected failure passed.

**Test.** `test_a_cursor_starts_over_if_another_table_has_had_an_older_name`.
