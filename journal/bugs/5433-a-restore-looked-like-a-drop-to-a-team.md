# 5433: To a team's follower, a restore and a rename looked like a drop

**Found by** the author of [5405](5405-copy-dropped-without-proof.md), by reading, and shown by the tester of the fixes to backups and copies.

**How it showed.** A restore replaced the source's table, which was also renamed out of the token's prefix. The follower dropped the serving copy.

**Cause.** The replaced table's ID has a tombstone, and the table that had its origin was hidden from the token.

**Fix.** A team's map lacks the tombstone of an origin for as long as any table has that origin, and a team's follower needs that tombstone too. If it has aged out of the bounded list, the copy stays.

**Test.** `test_a_copy_outlives_a_rename_of_its_source_and_shows_as_behind`.
