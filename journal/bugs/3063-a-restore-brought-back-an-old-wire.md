# 3063: A restore brought back an old wire

**Found by** the testers of clients and of backups. A reader of a float32 table got rows rounded to int8.

**Cause.** The present wire was looked up by the ID that the restore had dropped.

**Fix.** It is taken from the successor.

**Test.** `test_a_reader_keeps_an_altered_wire_through_a_restore` in `tests/test_table_races.py`.
