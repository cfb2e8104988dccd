# 5700: Heirs vouch for ceded rows, and `recover` can start one from its ancestor's files

## The problem

Files from before a split have rows that their shard no longer owns ([5700](../bugs/5700-rows-from-before-a-split-were-erased.md)). Five paths erased them: a dismissal, the review of leftover files, a copy,
the replica's own next checkpoint, and `recover`.

| Option | Verdict |
|---|---|
| Add the heirs' answers to each proof, as the tester proposed. | It covers two of the five paths. A member that replays the split asks for no proof at all. |
| Let a dismissed replica retire until the heirs answer. | A retiring replica applies its uncommitted end, so a deposed leader would raise an alarm after an ordinary split. |
| Block all five until the heirs answer. | A parent could write no checkpoint while its child is down, and its log would fill. |
| **Block all five for two election timeouts, and then set the files aside.** | Chosen. The files are hard links, so that is quick. Only files that are set aside need the new proof, and only they need to be a child's source. |

## The rules

- A node checks each checkpoint once for each range that the map gives its shard. An ordinary split thus costs one round trip on each of the parent's nodes.
- The parent's word counts only from a node whose map is no newer than the asker's. Otherwise a node that has just returned would erase before it hears of the split.
- An heir that `recover` has not restarted need only show a majority. One that it has must hold the files' last entry among its ancestors, since `--empty` or an old snapshot may have begun it. Release 0.5.0 does not answer that question, so the files then stay.
- A log that goes beyond a split is a source for the heir only up to the seal. The plan must not credit the heir with loads that it would not get.
- An heir that starts from its ancestor's files forgets their lineage, as it does after a snapshot from before the split. With the lineage it would tell workers that it had inherited all their pushes. So those files raise an alarm until they are purged.

`crates/model/src/heirs.rs` checks the first three, and four weaker sets of rules fail. I wrote it after the code, so it has only confirmed the design.

## What it costs

A child that has no majority before its parent's next checkpoint makes the parent's nodes keep their old checkpoints, with an alarm, until it answers again.

## What failed

I first took files for kept only if a checkpoint with the same position was set aside. A retiring replica writes a new one with the same pushes, which the node rightly does not keep twice, so a rebuild waited for ever (`--splits`, seeds 145 and 332).

Former members that had gone their own way first retired if the dismissal came with a newer map. Their last checkpoints then raised needless alarms in two stories.

## What is left

Such former members, a majority on old disks, do not wait for a newer map, since they may still serve and may never take it. So they can erase rows of a lost child.
In memory mode only the checkpoint is kept. A replica that was cut off during the split, and never stopped, loses the later pushes that it had in memory.
