# 4560: The last losses that were found by reading

The authors of [4200](4200-erase-only-with-proof.md), [4260](4260-catalogs-are-never-merged.md) and [4460](4460-three-late-fixes.md) left seven faults that nobody had run.
Each got a story, in `erasures.rs` or `parking.rs`, and six failed for the expected reason before their fixes. That of the later pieces was staged wrongly at first, so it has a planted bug instead.

## The last push before a lull

A log's commit index was written only beside later entries. So in an idle shard, the last push stayed uncommitted on all three disks for good. If the members went back to
just before it, a returning disk passed for that of a deposed leader, and Raft overwrote the push. I had expected a window of milliseconds, and it was as long as the lull.

| Option | Verdict |
|---|---|
| Set aside every uncommitted end that the members lack. | Each leader that dies under load would raise an alarm. |
| A follower of three writes the commit index with the entry. | Unsafe: a witness that answers from memory takes its early commit back before the sync. |
| Sync the commit index before the acknowledgment. | It closes the window, with a second sync in each push. |
| Log which elections followed a reboot of a majority. | Those ask every voter, so they keep any voter's end already. It would not help a disk that returns later. |
| **Write the commit index once the log is quiet.** | Chosen. It takes the place of the empty sync that probes an idle disk after 2 s, or joins a busy disk's writes after 4 s. The existing rules then halt the shard. |

The first version wrote after 0.4 s, which added syncs between a slow trickle of pushes.
What is left is a node that crashes within those seconds. Its bytes are those of an ordinary failover, so that is in `docs/limits.md`.

## A checkpoint without its log

Its pieces are cut after its head, and the seal names the newest entry that they hold. That entry is now what the members must have.
Finding the seal takes a read of each frame's header. Doing so at each start would slow the load of every sound checkpoint, and a trailer would be missing in old files. So the node asks only for a checkpoint
that it must judge and has not written itself. The one that `recover` has just loaded is exempt, since the new replica's lineage ends at the head though it has all the pieces.

The store used to forget a file whose head had wrong bytes. It now reports it, and it is judged like one that cannot be read: by its log if there is one, and otherwise set aside with an alarm.
In memory mode there is no log, so such damage always raises the alarm.

## Release 0.4.0 and parked rows

| Option | Verdict |
|---|---|
| A shard waits for `finalize` before it parks. | Worse than before. A leader of 0.4.0 would not wait, and would drop the table. |
| Parking raises the level. | A shard that returns in the middle of an upgrade would cut off every old node. |
| A node with a raised floor ignores all old nodes. | An interrupted `finalize` leaves such floors, and must not partition the cluster. |
| **A replica with a table in doubt ignores the Raft messages of old nodes.** | Chosen. The entry is committed only by replicas that do so, and each majority has one of them. It needs no new bytes. |

## A table that the shard has dropped

Entry 4260 said that a shard cannot tell such a table from one that the kept line has created since. It can if it remembers its last 4,096 drops, and one bound for the IDs before those.
It then refuses the table as it does one without a load mark. The operator's consent is a set in the map, which each `recover` of the catalog replaces by the tables that its plan names.
`tables adopt --empty` adds to the same set, which ends the refusal that used to outlast it.

## Parking beside a parked table

A shard parked only one set of replaced tables, so that a team could not take memory by leaving out marks. But the second set was then deleted. Now it parks each, and refuses a team's pushes
while its parked rows exceed twice the shard's part of its quota. A bound of 4,096 parked tables stops a team from growing the state with empty ones.

## The models

| Model | States | New weaker variants that fail |
|---|---|---|
| `erasure.rs` | 385,176 | no commit index in a lull, judging by the head, ignoring a damaged head |
| `parking.rs` | 401,555 | forgetting drops |
| `old_release.rs` | 3,948 | no floor, hearing old nodes |

The first takes it as given what each kind of file shows, so the stories are the better evidence there.

## What stays

The later pushes of a child from a line that split differently cannot be adopted. Both lines have trained those rows, and no rule merges two histories.
Real processes showed that this loss was also silent. A child whose number both lines had used halted, but one that the kept map lacked ran on, unlisted and without an alarm.
Its node now raises the alarm, and `purge` ends it. It is not ended sooner, since a later `recover` takes it back if its parent has ceded the range.
A shard that 0.4.0 leads when it first sees a recovered catalog behaves as that release does.
