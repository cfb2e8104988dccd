# 3452: A snapshot had the definition from before an `alter`, and the rows from after it

**Found by** the tester of tools. The restore of such a snapshot kept 7 of 500 rows.

**Cause.** The tables were listed before the shards were cut, and never again.

**Fix.** They are listed again afterwards, and the shards are cut anew if a definition differs. A clone fails if its source has been altered since its own definition was made.

**Cost.** One more request to the catalog before training goes on.

**Tests.** `test_a_snapshot_beside_a_raised_max_rows_restores_the_earlier_rows` in `tests/test_bounded_loads.py`.
