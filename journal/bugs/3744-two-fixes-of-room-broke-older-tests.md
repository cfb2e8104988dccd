# 3744: Two fixes of room broke older tests

**Found by** the full test suite.

**How it showed.** A writer that a restore had stopped was told that its shard lacked room. A quiet node logged a line a second after `init`.

**Cause.** `resume` reserved room before it looked at the position, and the count of a disk's nodes was logged as news.

**Fix.** Nothing is reserved in a table whose writers are stopped, and that line is only for debugging.

**Test.** `test_the_writers_that_a_restore_has_no_room_for_are_stopped_until_they_are_forgotten`, `test_the_log_is_json_and_quiet_until_something_happens`.
