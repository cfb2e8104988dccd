# 5510: One rule for waiting

**Problem.** Nine rules decided how long a call waits. Each had been added for one call, so `flush` and `close` [failed a healthy job](../bugs/5505-a-busy-cluster-failed-flushes-and-steps.md), while `push` [ignored a given timeout](../bugs/5506-a-push-outwaited-its-timeout.md).
Whether a timeout was the default travelled as a subclass of `float`, which any subtraction lost.

**Decision.** Every wait has a `Patience`. A given timeout is `Within`, and a default one `WhileServing`. A `Wait` ends at its deadline, which only progress moves, and only for the second kind.
In Python the default is an object without arithmetic, so a subtraction raises. Python's waits for its own threads ask the core too. They could not simply wait without a timeout, since a push in the background never gives up.

**What is progress for a push?** Among 1,100 workers a turn takes 45 s, in which the worker gets no answer of its own.

| Option | Verdict |
|---|---|
| The leader answers probes | That was the old rule. A leader whose followers' disks hang answers too, so it needed a bound of four turns: 60 s among 1,500 clients. |
| A new answer that carries the commit index | It needs a level, and would not work before `finalize`. |
| The index of a barrier grows | Alone, it would wait for ever at a shard that serves others and declines this push, or on a link that drops large packets. |
| That, with the barrier sent behind a push that the leader has kept, or has put off as busy | **Chosen.** Every release answers a barrier, and it writes nothing. |

That did not cover a lone `load` on a slow link. Four shards share a connection, each with up to 16 MiB under way, so one shard's push and its barrier can lie behind half a minute of the others' bytes.
So until the barrier is answered, an answer to a push that was sent earlier to the same node is progress too. There are only so many of those.

**Cost.** A wait asks nothing for a quarter of its timeout, and then sends one barrier to each awaited shard in each quarter. A hung disk is noticed up to a quarter late. A push costs two more stores when it is answered.
One part that alone takes longer than the timeout to cross the link shows no progress.

**Pulls** keep their signs of progress: rows, and notices from a node's queue. A full queue's `Busy` is now one too, so a starved pull waits and does not fail. A pull that is held behind its worker's pushes asks the same question as those.

**What stays apart.** The `timeout` of a transfer has always meant how long a shard may fail to serve, and programs give short ones, so it is `WhileServing` even when given. The `_available` calls keep a fixed default.
`connect` had 10 s, or 40 s at a node that was slow to answer. It now has the 30 s of every call, renewed once by a handshake, so a wrong address takes longer to fail.

**Checked** once each, on four cores. All 1,100 workers' last pushes were saved at `close`, where 536 to 976 had been given up. The load of 70 MB and the step with `prefetch` passed, and `push(timeout=1)` raised in time among 1,500 clients.
The scenarios `crowd-overloaded` and `timeouts` held. The crowd benchmark was not run.

**Deleted.** `UnchosenTimeout`, `waits_in_line` in four structs, `TIMEOUTS_IN_LINE`, `MAX_AWAITED_TURNS`, `awaits_turn`, `doubt_leaders`, and the held pull's own probes.
