# 5822: A cursor misses another table under a name of two renames ago (open)

**Found by** the author of the fix of [bug 5806](5806-a-cursor-missed-a-swap-that-was-taken-back.md), as a guess, and shown by its reviewer.

**How it showed.** A table was renamed twice. Another took its first name and gave it up, and the table was renamed back. A reader that had applied the other's rows went back to its saved cursor, and kept them.

**Cause.** A name fence remembers only the table's last rename, so it does not move when an older name is taken.

**No fix was tried.** The fence would have to cover all the names that the table keeps reserved, which is a change to the catalog. The client alone cannot tell that the name has had another table.

**Test.** `tests/known_issues/test_cursors_across_renames.py`.
