# 4651: What the reshuffled seeds found

Each change of timing gives the simulator's seeds new schedules. These failed at 2a58d866, out of 4,000 plain seeds and one run of all stories on seed 10.

## A move gave a zone a majority (seed 211)

In memory mode, five replicas lay in two zones. One node had both a lost voter and its successor, and a voter in the other zone was lost too. The leader takes an unsafe step only if it sees no safe one,
and it counted as leaving only the voters whose nodes are outside the target. All six were inside, so it removed the wrong lost voter. The earlier of two voters on a node now counts as leaving too.

## A false alarm about a deposed leader's files (seed 229)

A leader's log was trimmed to its commit index, 15. It went on with two entries that are no updates, and an uncommitted update at 18. Then its checkpoint was damaged, and the replica was given up.
For an uncommitted update, the members need only hold a committed entry of its reign. But that was sought in the log alone, where only an update at 16 would have shown that 15 is of the same reign.
So the node asked for 18, which nobody had. The record's origin names entry 15, and now counts, as the base of a running replica's log always has.

The first guess was wrong: that the new rule for a checkpoint's end had guessed the wrong leader for a damaged seal.

## A checkpoint that the node never heard of (seed 1592 of `--lasting`)

In memory mode, a replica was dismissed just after it had asked the disk to finish its first checkpoint. The disk's answer found no replica, so the node did not know of the file, and never erased it.
A node that knows of no checkpoint of a removed replica now orders a delete, which the disk does after that finish. A dismissal a moment sooner would have abandoned the same draft.

## The checker blamed a right answer (two stories of `tables`)

A worker read its own push before the acknowledgement came, and then a rollback of most disks undid that push. The checker allowed this if the retry was refused. Since `recover` also restarts
the shards on old disks, the retry can end in doubt instead. The checker then required the push to stay, and reported `Lost` in one story, and `Invented` and `AppliedTwice` in the other.
In the latter, the rows equalled the sum of the acknowledged pushes exactly (288 pushes with checksum 17,541).

The checker now treats both outcomes alike, and only for pushes that had no answer at the rollback. The other option was to excuse all losses of a shard that `recover` restarts, which would have hidden real ones.

## Two stories that were wrong

- `a_damaged_entry_does_not_cost_the_rows_that_have_it` damaged a random entry. On 3 of 24 seeds nobody read that entry, so the story's own check that the damage was found failed.
  It now damages an entry that the absent replica lacks, and the same one on both disks.
- `a_node_that_loses_half_its_cpu_near_the_limit_loses_its_shards` allowed no election for 15 s after the slow node was voted out, and failed on 15 of 24 seeds under the new rule of relief.
  In the trace, one follower wins both shards, and leads four of six at full load. The catalog now adopts those leads after 8 s, and then evens them out to three each. That is its job,
  and putting it off would only have moved it out of the story's window. The story now allows only an election that takes a lead from the node with the most, and never one for the slow node.
  The first guess was that relief itself deposed the successor. A rule against that changed no seed's outcome, and was dropped.
