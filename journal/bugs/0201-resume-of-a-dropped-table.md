# 0201: `resume` answered 0 for a table that was dropped and restored

**How it showed.** A table was dropped to make room, and restored. `resume` with the old object answered 0, while `writers()` said 200.

**Cause.** After an answer of 0 it opened the table by name, and asked again only if that was a successor. Any other table of that name passed for the same.

**Fix.** It raises `TableNotFound` if the table of that name has another origin.

**Test.** `test_resume_does_not_answer_0_for_a_table_that_was_dropped_and_restored`.

**Cost.** None.

**Attacked.** A second reader went through a drop before and after `resume`'s two questions, and ran the test again. Nothing was found.
