# 5406: A copy kept rounding after an exact table had replaced its source

**Found by** the tester of plain use (W120).

**How it showed.** The follower had altered the copy to bfloat16. After a swap to a float32 table, the copy still served bfloat16.

**Cause.** Any altered wire excused the rounding, but only the source's led to a repair.

**Fix.** An altered wire excuses it only while the source is the table that the copy was made of.

**Tests.** `test_an_exact_table_replaces_a_copy_that_was_altered_to_round`.
