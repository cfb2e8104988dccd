# What the reshuffled seeds found

Each change of timing gives the simulator's seeds new schedules. These failed at 2a58d866, out of 4,000 plain seeds and one run of all stories on seed 10.

## A move gave a zone a majority (seed 211)

In memory mode, five replicas lay in two zones. One node had both a lost voter and its successor, and a voter in the other zone was lost too. The leader takes an unsafe step only if it sees no safe one,
and it counted as leaving only the voters whose nodes are outside the target. All six were inside, so it removed the wrong lost voter. The earlier of two voters on a node now counts as leaving too.

## A false alarm about a deposed leader's files (seed 229)

A leader's log was trimmed to its commit index, 15. It went on with two entries that are no updates, and an uncommitted update at 18. Then its checkpoint was damaged, and the replica was given up.
For an uncommitted update, the members need only hold a committed entry of its reign. But that was sought in the log alone, where only an update at 16 would have shown that 15 is of the same reign.
So the node asked for 18, which nobody had. The record's origin names entry 15, and now counts, as the base of a running replica's log always has.

The first guess was wrong: that the new rule for a checkpoint's end had guessed the wrong leader for a damaged seal.

## The checker blamed a right answer (two stories of `tables`)

A worker read its own push before the acknowledgement came, and then a rollback of most disks undid that push. The checker allowed this if the retry was refused. Since `recover` also restarts
the shards on old disks, the retry can end in doubt instead. The checker then required the push to stay, and reported `Lost` in one story, and `Invented` and `AppliedTwice` in the other.
In the latter, the rows equalled the sum of the acknowledged pushes exactly (288 pushes with checksum 17,541).

The checker now treats both outcomes alike, and only for pushes that had no answer at the rollback. The other option was to excuse all losses of a shard that `recover` restarts, which would have hidden real ones.
