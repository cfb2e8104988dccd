# 6351: Four limits that stay (K1, K3, K4, K18)

These are arguments. I built nothing for them. Each of the first three compares two runs in which the deciding nodes see the same bytes, so that no rule can act in one and not in the other.

## Removed nodes form a second cluster (K1)

In one run, three nodes lose power, and return before anybody has drained them. They must serve. In the other, they are drained, and boot from copies of those same disks, out of the others' reach, for a worker that has never seen a map.
Nothing that a drain does to the real disks reaches the copies. An epoch that workers must present helps only a worker that has one, and such a worker already halts them with its claim.
What is left is a witness outside the cluster, on which every power cut would then depend ([4201](4201-a-rebooted-catalog-hears-most-nodes.md)).

## A rollback undoes `forget_writer` (K18)

In one run, the old job restarts and replays batch 0, which the shards must skip. In the other, the name is forgotten, all disks go back, and a new job sends its batch 0. A replay's gradients differ from the first ones, so the batch itself shows nothing.
The proposed run ID must last across the job's restarts, and so must come from the job. That is a name, and a job that puts its run's ID into its writers' names is safe today.
A note of the forgetting in the caller's home folder would cover only a next job on the same machine.

The entry also said that `recover` merges the other line's tombstones without their IDs. It postdates those names, so each shard stops their writers whatever their IDs are.

## A rollback to just before a push (K3)

In one run, a leader syncs an entry and dies before it sends it. In the other, a follower confirms it, the push is acknowledged, the leader dies, and both followers go back. The leader's disk is the same in both, and so are the others.
Only a write on the leader before the acknowledgment tells them apart, which is a third sync in a row for every push. It would buy an alarm for a fault outside the model, and would save no push unless that disk survives.

The case in which a follower's disk survives could be narrowed for nothing. With three voters, an entry that a follower has synced in that entry's own term is on a majority, and is almost never overwritten.
The follower would have to store which entries those are, and set its log aside before it truncates them. That needs a new record, and a pause in Raft's handling of an append. I had no time for it.

## Children of a discarded line (K4)

Both lines have trained the same rows from a common start, with optimizer state. No order of their pushes is recorded, and a checkpoint holds no gradients, so no result contains both. The operator chooses a line, and the other's files are kept with an alarm.
A command that exports those files would be a new feature, and would merge nothing.
