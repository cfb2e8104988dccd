# 6152: Up to 64 workers starved each other (H103)

**Found by** the tester of limits.

**How it showed.** Sixty workers pulled 10 MB each over a link that could serve them all in 12 s. They got from 1 to 11 answers in a minute, and 26 pulls failed. Ten idle clients cured it.

**Cause.** A node kept a line only for over 64 connections. With fewer, it gathered each answer, found no room for it, and declined it.

**Fix.** Every pull passes the line, and an answer that the line has let in is never declined for lack of room ([6150](../decisions/6150-one-line-at-every-size.md)).

**Test.** `tests/overload/test_few_busy_workers.py`, and `a_few_clients_wait_in_order_too_once_their_answers_fill_the_memory`.

**Cost.** The decision has the figures. A paused worker of a small job can now lose its connection, if stalled answers fill a room for which others wait.
