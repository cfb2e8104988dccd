# 4540: Pulls, leads and shards leave a machine that falls behind

> **Partly superseded** by [4720](4720-leads-move-only-for-a-backlog.md), on when leads move and come back in a crowd.

## The problem, and how we knew

Every step touches every shard. On the rig, with one of four sets at half speed, the cluster saved 39% of the sets' summed capacity.
[Relief](1783-less-work-for-a-slow-node.md) moved a first shard after 70 samples, which is 350 s among 513 nodes, and only from a node that was over 90% busy.
The sets that failed on 513 servers had shown 65 to 88%.

Relief also did harm. In a set whose member had just returned under 3,000 workers, it took the newcomer's catching up for slowness. The groups' own votes then joined in:
we counted 13 and 8 elections in the next 85 and 65 s, all three leads on one node, and a backlog of 22 and 9 s that was still there at the end.
On real machines it passed leads round three equal nodes.

## The options

A study estimated what 171 sets of the fleet's machines would carry, as a share of their sum. The machines' speeds correlated only 0.62 to 0.69 with those ten minutes later.

| placement | speeds known | ten minutes off | |
|---|--:|--:|---|
| even shards, leads and pulls | 43 to 65% | the same | |
| the best leads and pulls in each set | 74 to 81% | the same | built |
| and moving whole shards, of 512 | 85 to 88% | 69 to 70% | built |
| ranges by measured load | 100% | 72 to 78% | not built: stale speeds take the gain away |
| regrouping nodes by speed | 51 to 68% | 65 to 69% | not built |

For pulls there were three ways to tell workers that pull once a minute:

- *Weights in every response.* They are a step old when they are used, so a controller would have a minute of delay. Not built.
- *A broadcast.* It costs a slow node about a second for 3,000 workers, and workers of 0.4.0 could not read it. Not built.
- *A decline at the time of the pull.* It is never stale, and old workers understand it. It costs about a fifth of the pull. Chosen.

A decline was not enough for a member at half speed, which is full as a mere follower. Its declines came late, so workers probed and hedged all the same.
Acknowledgements therefore name a member that the catalog has found slow. That verdict holds for a minute or more, so its delay does no harm.

## The rule

Relief keeps its byte on the node, and loses its steps. It compares the rows that nodes get done with their time, over seconds and not over samples.
A node's share is cut to what it carries, beside what the median node could. Equal machines give a ratio near 1 however overloaded they are, and so does a set that works off a dip.
If the cores are idle, a backlog of half a second shows that a node is full, and others are trusted with at most twice their load, and no more than they carried while they were last behind.
`heat.rs` stays, since it is about unequal shards and not unequal machines.

## Figures

These are from the rig and `benchmarks/crowd/sets.py`, one run each unless more are given, on a machine that other work shared. All runs kept the promises.

| case | before | now |
|---|---|---|
| one of four sets at half speed, 48 shards: share of the sum | 35% | 79, 72%; the shards moved 45 to 55 s after it slowed down |
| the same, 12 shards | 39, 40% | 75, 72, 75% |
| four equal sets, offered 150% | | 90% of their sum, and no copy |
| 75% load, a member cut off for 30 s: the backlog after its return | 22 s after 85 s; 13 elections | gone in 28 s, and in the last run never over 2 s; one election |
| the same, paused | 9 s after 65 s; 8 elections | gone in 37, 32 and 25 s; one or two elections |
| 70% load, one member at half speed: goodput | | 42 to 60% in first versions; 68 and 66% in the last, with a backlog of 3 to 5 s |

The 35 and 40% are of first versions whose rule never fired. **The target of 80% is missed.** Equal sets save only 90% of the sum themselves, and after the move the quick sets are the limit.
The last run of each case also had the newer grants, which save most probes, so the slow member's figure is not this change's alone. At a load of 61%, the old rule had held ten elections there, and this one holds one.

## What failed, and wrong guesses

- We expected the copy to be what tips a set over when a member returns. It takes 4 to 6 s. The elections after it did the harm.
  The member is then full for about 20 s more, most likely because 3,000 workers connect to it again. Nothing was done about that, or about the copy's pace.
- With a patience of 5 s, the workers' start made an equal node give up its lead, and the slow one's then had nowhere to go. A node without a backlog now gets 15 s.
- With a patience of 25 s, a dip of 20 s copied a shard in the simulator, because the means and the backlog outlast the dip. It is 33 s now.
- A first version asked for 90% of CPU or half a second of backlog, and never fired on the rig. Forty workers wait for their pulls, so the slow set showed 85 to 90% and 60 to 170 ms.
- Hedged pulls made the slow set look half as quick again as it was, so it kept two of three shards and the cluster saved 60% of the sum. Pulls now count only in their usual proportion to pushes.
- A set at half speed carries about a third of the load, and not half, since its fixed costs double too. So the sum of the speeds overstates what any placement could save.
- An entry node dropped the name of the member to avoid from the acknowledgements that it relayed. And a worker that reached only the redirecting node took its shard for unavailable. Stories found both.
- In a story, a member got its lead back while its rows still had seconds of work. We blamed the handover and made it stricter, and the leads then stayed uneven. The cause was the story's tiny entries, of which thousands fit the bound on what waits at the rows.
- Counting any backlog as 15 points of strain made saturated equals send pulls to and fro. It now counts by its length.
- Under overload, a node with two leads seemed dearer than its equal with one, and passed a lead on, which cost half of the goodput for 10 s. No lead now goes to a node that is far behind itself.
