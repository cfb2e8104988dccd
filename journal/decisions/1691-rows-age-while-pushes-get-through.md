# 1691: Rows age while pushes get through, and snapshots keep their ages

> **Partly superseded** by [3030](3030-sweeps-lag-behind-waiting-pushes.md) for expiry. Snapshots still keep their rows' ages.

## Expiry

The leader kept a note for each session that it had turned away, with a bound, an overflow rule, and a rule for shards without such tables.
A new leader has no notes, so it stood still for 12 s. One stuck client also stopped a busy shard's expiry for good.

The rule is now one timestamp. An election or a declined push stops the age until *any* push enters the log, or for 12 s.
What that gives up: a client whose own pushes fail to arrive for a whole lifetime, while others' are saved, no longer keeps its rows. A client
behind a partition never did. Three stories required it, and cannot hold together with a bound on lateness. They now stop all pushes.

Two further delays were found by reading. Each second waited for the logged pushes to be answered, though those come before the sweep anyway. That wait is gone.
And each second ends at a tick, which loses up to 2.5% of a lifetime. Catching up would expire rows early, so passes take a sixteenth of the lifetime instead of an eighth.

Refused pushes still keep their rows. A full node refuses a push that mixes old and new IDs, so that rule is still needed.

## Snapshots

A cut's pages carry three floats for each row: its idle seconds, and its heat relative to its pool. Those mean the same in any cluster.

Admission counts held 24 bits of a hash under the cluster's seed.

| option | cost |
|---|---|
| Save the buckets as they are. | They are of no use in another cluster, and a job on Ray restores into a new one. |
| Keep half as many IDs in a bucket. | Old logs would replay differently. |
| **Keep the rest of each hash.** | Eight bytes for a candidate instead of four. |

The rests decide nothing and are not in digests, so replicas that upgrade from different checkpoints still agree. A cut already notes each ID without a row before its first
change, and that note now holds the ID's count. Only a count that is pushed out of its bucket while the snapshot is read is missed.

## Loads into a full cluster

Both suspicions held when tested. `recover --from` refused a full cluster's own shard, because it stopped at the limit for pushes. And another cluster's snapshot could take a cluster
past that limit, beside other tables. Only a cluster's own snapshot may do that now.
