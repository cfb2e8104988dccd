# 3740: A writer that found no room was told late

**Found by.** The tester of stress. It is the rest of [3399](3399-writers-had-room-for-two-tables.md).

**How it showed.** With 400 tables on nodes of 512 MiB, writers connected and resumed, and then had their first batch refused.

**Cause.** A position took its room only with the first batch, and `resume` only read.

**Fix.** `resume` sends `WriterOp::Reserve`, which sets that room aside or is refused. It counts towards a team's share, and goes with its table or writer.
A position of 0 would have been simpler. But snapshots and `writers()` would list it, and `recover` could make it unknown for a writer that never pushed.

**Test.** `test_large_models.py::test_many_writers_of_many_tables_can_push` with 400 tables, and `a_reservation_holds_room_for_the_first_batch_until_its_table_or_writer_goes`.

**Cost.** A new request, and a field in checkpoints, both of level 2. At level 1 `resume` still only reads. A writer that resumes and never pushes holds its room until it is forgotten,
also on the shards that let it in when another did not. A writer that does not call `resume` still hears of it at its first batch.
