# 3450: A split, or an `alter` that lowered nothing, evicted rows

**Found by** the testers of splits and of tools. Adding an expiry to a clone of 9,700 rows under `max_rows=10_000` left 9,611.

**Cause.** Each new division of pools trimmed every pool to its part, though the table fitted as a whole.

**Fix.** Only a `max_rows` that falls trims so. Otherwise a pool keeps its rows until its next new one, as after [a restore](../decisions/3105-loads-into-bounded-tables.md). The rule goes by the definition, since rounding can lower a shard's part when `max_rows` grows.
Refusing such a split was the other option, but a table in use is always nearly full.

**Cost.** A table can pass `max_rows` a little, until its fuller pools have each had a new row. A pool is still trimmed at eight standard deviations above its part. At level 1 an `alter` evicts as release 0.3.0 does.

**Tests.** `test_a_split_evicts_no_row`, `test_turning_admission_on_evicts_no_row` and `test_a_clone_keeps_its_rows_through_an_alter_that_lowers_nothing` in `tests/test_bounded_loads.py`.
The property test of splits now demands every row after the split, and the bound after new rows. The simulator's exact LRU model evicts only for a new row.
