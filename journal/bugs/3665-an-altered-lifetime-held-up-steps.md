# 3665: An altered lifetime held up other tables' steps

**Found** by a [review of alterations](../decisions/1851-what-a-reservation-skipped.md). To halve a table of millions of rows stalled its shard for seconds.

**Cause.** One entry evicted all of them.

**Fix.** From level 2 on, a table [shrinks in steps](../decisions/2131-altering-without-a-pause.md). The case already passed for that reason, but it judged by the clock.

**Test.** `no_entry_evicts_much_when_a_large_table_is_halved` counts the rows that go at once.

**Cost.** The table is above its new `max_rows` for a while.
