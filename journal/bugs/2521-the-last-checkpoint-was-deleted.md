# 2521: In memory mode, repairs onto full disks lost the last checkpoint

**How it showed.** Since [294](0294-no-rebuild-without-room-for-a-checkpoint.md), a repair does not wait for room for a checkpoint. Three things made a loss of that.

| cause | fix |
|---|---|
| A node that had been given up deleted its checkpoint when it returned, even if no voter had one. A crash of all then left `recover` nothing. | It keeps the checkpoint until a voter that has one dismisses it. |
| Placement looked only at memory, so a repair went to a full disk beside an empty one. | It prefers a disk with room, after zones. A node whose checkpoints fail says that it has none. |
| Once the copy had ended, `status` said nothing of checkpoints that failed. | It names the node. |
| A disk that fills up keeps its old checkpoint, so at first such a voter dismissed a newer one. | A voter whose last checkpoint has failed dismisses none. |

The question and its answer are those of a former member that parts, so no message is new. A voter of 0.3.0 answers whether or not it has a checkpoint.

**Not built.** To call such a voter stalled would move it away. But a stalled node gets no repairs, so with all disks full 294 would be back.

**What stays.** A disk without room holds no new checkpoint. [1056](1056-open-tables-with-rows-before-their-turns.md) has another cause, which is drafts that are given up, and stays open.

**Tests.** The stories in `last_checkpoints.rs`.
