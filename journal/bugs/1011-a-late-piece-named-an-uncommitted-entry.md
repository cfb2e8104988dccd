# 1011: A late piece named an entry as committed that never was

**How it showed.** [966](0966-a-retiring-replica-fed-a-copy.md) suspected it, and a story shows it. A leader that is cut off retires while its slow rows cut a piece for a learner. The others go on, and the learner turns to them.
The piece is then sent, with a note that names the end of the old leader's log as committed. A replica that has committed another entry there halts its group for that.

**Cause.** A replica that retires takes its whole log for committed. It answered no more requests, but still sent what it had begun.

**Fix.** It drops that piece, and so does one that takes over for `recover`.

**Cost.** None.

**Test.** `a_piece_that_is_cut_while_its_replica_retires_halts_nobody`, and the planted bug `retiring-replica-sends-a-piece`.
