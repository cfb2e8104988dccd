# 0908: `--lasting` blamed a group that it should have excused

**How it showed.** Seed 9060488 of `--lasting` failed with "a sound majority does not serve". Shard 1 had lost a voter that was given up, and then one of the other two died. The cluster did nothing wrong.

**Cause.** There were two, both in the simulator.

- The map forgets a node that is given up once it holds nothing. The run then did not count it as given up, and shard 1 had no excuse.
- A push was answered on shard 0 with the end of its session, and still waited for shard 1. The ledger hears of that only when the whole push ends, so shard 0 seemed to owe an answer.

**Fix.** A node that the map has forgotten counts as given up, unless it was drained. A shard owes no answer that the worker's client has had from it.

**Cost.** The simulator is less strict in those two cases.

**Test.** That seed, which needs both.

**Attacked.** The old judge was wrong in both cases: with either put back, the seed fails, once for shard 0, which saved 265 pushes meanwhile, and once for shard 1, whose third voter the log shows to be given up.
The first change is exact, since the map forgets only nodes that are given up or drained. The second excused too much: a push that the client left open with no shard to wait for, or that waited only
for a shard where it had no rows of the ledger's, counted against nobody. Now an open push counts against every shard that it waits for, and against its own if there is none. So whatever the old judge counted still counts.

**Attacked.** The new `owes_answer`, by reading only. It counts all that the version before it counted, and every open push counts against some shard. It spares only a shard that has answered while the push waits for another.
