# 1601: One write and one read for a node, and no envelope

**Problem.** On a large cluster a small step has tiny parts. With 10,700 rows on 159 shards in 53 replica sets, a worker on one core spent 6.7 ms
on a step, and 1.9 ms on the same rows in 3 shards. The plan was one request and one answer for each node, with all its shards' parts inside.

**What an envelope could save.** A node's requests already left in one write. After the changes below, a profile of the step has:

| kernel | routes, sessions and timers | plans and copies | framing and encoding | allocator | the rest |
|--:|--:|--:|--:|--:|--:|
| 47% | 18% | 9% | 7% | 5% | 14% |

An envelope would remove some of the 7%, and on a node that work is 2%. Sessions, claims and leaders must stay apart for each shard, and so must
answers, or one stuck shard would hold up the others. So it was not built. A node instead takes what one read has brought as one unit.

**What did pay.** These are shares of 656121a's NumPy step, in one run of turns on a busy machine.

| | share |
|---|--:|
| matrices in place | 0.86 |
| and hashed maps of nodes, routes and connections | 0.77 |
| and reading ahead through one buffer for each thread | 0.69 |

The client's state is out of the cache after each step's rows, so a tree of addresses cost a miss at each level. And a buffer of 16 KiB for each connection
cut three answers of 17 KB into five reads. A step now makes 117 reads where it made 250: one for each set's rows, and one for its acknowledgements.
NumPy's step showed no gain from the last change in that run.

**Result,** in CPU ms for a step, in three runs on a quiet virtual EPYC (Zen 3):

| | 656121a | now | share of the old PyTorch step |
|---|---|---|---|
| PyTorch, with a simulated GPU | 8.2, 9.5, 9.2 | 6.1, 8.0, 7.8 | **0.74, 0.80, 0.83** |
| its native calls alone | | 3.9, 4.6, 4.5 | 0.48, 0.48, 0.49 |
| NumPy | 5.7, 6.7, 6.7 | 5.0, 5.6, 6.0 | |

The target was 0.65. What is left above it is 2 to 3 ms of Python and PyTorch.

**The client did not cause the [8% that small steps lost](../measurements/1560-what-the-latest-fixes-cost.md).** That was the servers' CPU, and between those two commits
nothing changed in what the client sends for a step, or when. But in steps of 100 IDs the client itself now spent 4, 3 and 9% more than in 656121a,
in three pairs on a busy machine. Only the old program had link-time optimization there, so that may be all of it.
