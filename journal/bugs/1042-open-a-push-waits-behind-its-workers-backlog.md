# 1042: Open: under overload a push waits behind its worker's backlog

Since shortened: see [1753](../decisions/1753-overload-slows-the-workers.md) and [3643](3643-pushes-waited-for-many-rounds.md).

**How it showed.** As [840](0840-memory-pressure-on-a-starved-machine.md), which had no test that fails. A story now has eight workers, a log that is nearly always full, and slow rows. The shard goes on saving, and pushes wait for over 40 s.

**Cause.** A worker's pushes are saved in order, and the client bounds its backlog in pushes and bytes, not in time. So the wait is all the workers' backlogs divided by the shard's pace. At one push a second, eight workers and 16 pushes each, that is two minutes.
It is not [1040](1040-an-offer-shrank-while-it-waited.md): the story fails with that fix, and the pushes of 840 were too large to share an offer.

**Tried.** A smaller backlog, on three seeds each. It shortens the wait, which still grows as the shard slows.

| a job on the rows takes | longest wait with `max_unacknowledged` of 16 | of 2 |
|---|---|---|
| 30 ms | 36 to 39 s | 5 to 6 s |
| 50 ms | 64 to 69 s | 10 to 14 s |
| 80 ms | 96 to 141 s | 17 to 24 s |

**Fix.** None. Even with one push each, the last of the workers waits for all the others, so no rule keeps a fixed time at every pace. A smaller default, or a bound that follows the pace, would only move the wait into `push`, where it stalls training and can time out.
840 has what was tried to make checkpoints quicker. The scenario `memory-pressure` is unchanged and is not excused in `known.py`, since it holds wherever it gets its CPU.

**Test.** `a_new_push_is_saved_within_40_s_however_slowly_the_log_is_freed` is expected to fail. `a_worker_that_keeps_few_pushes_under_way_waits_less_for_a_full_log` shows the remedy.
