# 0006: Copies run outside Raft

**Problem.** A shard of 10 GB must be copied while its log grows by as much every few seconds. The log cannot be parked
until the rows are there.

**Options**, weighed on paper.

1. A Raft snapshot that holds only sessions and members. The replica then follows the log as usual and fetches rows on
   the side. But a *voter* that does so confirms entries that it could not bring back. In memory mode, one crash of the
   leader would then lose an acknowledged push.
2. As 1, for learners only; a voter that falls behind is replaced. But removing it takes a majority. Kill C, train on,
   kill B, restart C: A and C are a majority that can never commit again.
3. The copier leaves Raft, and asks any whole replica for "the entries after mine, and the next piece".

**Choice.** 3. A piece is stamped with the source's applied index, which the copier is never beyond. So it applies every
entry at once to the rows it has, and never replays anything onto a late piece. The source keeps no state, so another
can take over in the middle. New members and lagging voters take the same path.

Nothing is written to disk until the rows are whole; then the replica takes an ordinary checkpoint. Writing during the
copy would hold the log for the whole of it, 30 GB for a minute at 500 MB/s, and a copy that passes the log's bound
could never end.

**What failed.** The simulator found three ways in which this did not converge; see 008.

**Left open.** A copier that is slower than the log never finishes. It could not be a follower either, and we chose not to
slow the workers down to its pace.
