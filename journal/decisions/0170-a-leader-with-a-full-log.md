# 0170: A leader that gets nothing done gives way

**How it showed.** A leader's disk had room for its log, whose files are reused, but not for a checkpoint. The log reached `--log-limit`, and every push got `Busy`
for ever, beside two sound followers. `status` said "healthy", also of a lone node.

**Cause.** A leader lost its office only if a majority fell silent, or complained of its delay. A push that is turned away is no unfinished work, so the delay was zero.
[171](../bugs/0171-a-hung-leader-and-a-recovering-follower.md) to [174](../bugs/0174-a-leader-without-the-map.md) are other holes in the same rule.

**Fix.** One rule, which goes by what the leader achieves (`consensus/impasses.rs`, `group/impasses.rs`). It is at an impasse while its disk is in trouble, its log is full, its oldest
work does not move, or it lacks the map. After 3 s its report says so, and the shard is not healthy and takes no pushes in `status`. After 6 s it steps down, tells its followers, and does not stand until it has a successor or
6 s more have passed. A full log with failing checkpoints is also reported as disk trouble. Only timers are touched.

| what could go wrong | what prevents it |
|---|---|
| Nobody could do better: a lone replica, all disks full, a dead follower | Time counts only while some follower says that it hears a majority that can write without the leader. The leader cannot tell that itself, since it may not hear them. |
| Every leader needs longer, for one very large push | An entry's size is allowed for, and the group's patience doubles with each leader that gives way. |
| The catalog prefers the stuck node | It declines the lead for 30 s, doubling to 16 minutes, and for as long as it cannot write, lacks the map, or hears no majority that can write. |

**What failed.** The doubled patience first lasted longer than those 30 s. A node that was stuck whenever it led then held its shard up for 6, 12 and 24 s in turn.

**Tests.** `test_a_leader_whose_disk_has_no_room_for_a_checkpoint_gives_way` (in `test_lasting_faults.py` and in `test_full_logs.py`), `test_status_says_when_a_full_log_holds_all_pushes_up`, and the stories of `impasses.rs`.

**Cost.** The protocol changed: four more bytes in each status, a new note, and a field in a replica's report. Such a fault still stops a shard's pushes for 6 s, and again each time that the lead returns to a node whose fault shows
only when it leads. Work that takes any leader over 6 s costs an election for each doubling. A leader whose log stays full for 6 s gives way even if its checkpoint would have ended soon.

**Attacked.** A second reader built [a mode of the simulator](0250-a-minority-that-keeps-its-faults.md) for this. A slow leader [stayed](../bugs/0254-a-slow-leader-and-a-follower-that-it-cannot-reach.md) if a follower was cut off from it,
and one that no push reaches still does. A cluster that was overloaded with large pushes was
[kept electing](../bugs/0251-waiting-for-the-reserve.md). Draining a leader whose heir was stuck cost 6 s. With syncs of up to 3 s on all nodes the rule changed next to nothing; with 5 to 10 s, when hardly a push is saved
anyway, it about doubled the terms, to one in 20 to 30 s.
