# 0302: A rebooted replica waited for a voter whose disk hung

**How it showed.** In the promise check's `hung-disk`, the leader's disk hung, and then a rebooted follower started. There was no leader for as long as the disk hung. A hung follower did the same.

**Cause.** A replica that recovers needs the word of every other voter, and each answered only after it had synced its new term and the asker's new life. [171](0171-a-hung-leader-and-a-recovering-follower.md) begins after that step.

**Fix.** After 2 s of disk trouble a voter answers from memory (`tell_from_memory`). No disk is believed that was not before:

| what it says | why that is safe |
|---|---|
| its term | A crash ends its lead or its candidacy too, which is all that the new term is for. |
| that it knows the new life | A crash would make it forget, and it could then join the asker's old disk and stale mark. So it first **adds that life to its own mark**, which needs no disk, and a start carries it into the log. Without its mark it recovers like any rebooted replica, and hears of the life from the others. |
| the end of its *synced* log | It has sent and confirmed no more than that, and it drops its pending early commits. With the unsynced end, no sound replica might reach the floor. |

**What failed.** At first the node withdrew its mark until the sync. That was safe, but a restart then counted as a reboot, and the simulator found a shard that had lost a replica and stayed down for it.

**Tests.** The stories `two_replicas_serve_though_one_has_rebooted_since_the_leaders_disk_hung`, which was an expected failure, `a_rebooted_replica_recovers_though_another_voters_disk_hangs` and `a_stale_mark_is_found_out_though_the_witness_answered_from_memory`, `a_life_in_the_mark_outlasts_the_process`,
and the planted bug `life-in-memory-alone`.

**Cost.** The mark may have 32 more bytes for each such life. Those of 0.2.0 are still read.
The group still waits if the hung node has synced entries that reached no other replica, since they may have been acknowledged for all that the rebooted one knows. That stays a known issue.

**Attacked.** In 240 simulated runs, a voter's disk hung or was full while another rebooted onto an old disk. The first then crashed, lost power or went on, with the third cut off or not. Nothing was lost.
The store advances the mark before it reports a sync, and a start syncs the marked lives before it forgets them.
