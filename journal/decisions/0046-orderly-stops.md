# 0046: An orderly stop in memory mode

**Problem.** In memory mode a stop was a crash. SIGTERM to all nodes lost every push since the last checkpoint, and a
rolling restart that did not wait for each rebuild needed `recover`. An exhaustive model had shown what a stop must
write (all that a disk would hold), and that the next start must void it before it sends anything.

**Options.**

- *A file of its own for each shard.* It needs a format, a reader, and a second way to be tied to the mark.
- *The replica becomes a replica on disk.* Its record and the end of its log go into the node's log, and its rows into an
  ordinary checkpoint. The mark, lives, floors and the simulator's disk then cover it with no new code.
- *The same, while it stays in its group.* The shard would keep three voters during the write, but its confirmations
  would wait for a disk that is busy with gigabytes, and Raft would see the synced end of its log go backwards. Not tried.

**Choice.** The second (`replica/stop.rs`). A record without its checkpoint already meant "give the replica up", so a stop
that is cut short is a crash with no rule of its own. Checkpoints go one after the other as usual, only unpaced, so the
disk needs no more room than before.

The record is cleared when the replica is about to enter its group, and not at the start. Until then it writes what it
promises like any replica on disk, so a crash while it loads or waits for the others costs nothing. That goes beyond the
model, so it was added there: a replica that is still asking may crash, be copied or move. The five checks of memory mode
still hold, and the two flaws still fail.

The stop has no deadline. A node that gave up by itself would throw away what may be one of the last two copies, and its
supervisor has a deadline anyway. `embedps up --data` used to kill its nodes, and now stops them.

**The simulator.** In memory mode it now stops any number of nodes, cuts stops short, reboots or moves the stopped, and
puts back the disk of an earlier stop. No kind of fault was added to the list, so seeds with disk durability deal the faults
that they did. With memory durability forced and stops in every plan, 12,000 seeds passed, with 120,000 stops, 6,300 cut
short and 4,200 disks of earlier stops.

**The price.** A restarted leader has no entries from before its checkpoint, so after a stop of all nodes a follower that
was a few entries behind takes a whole copy, while the other two serve.

**A wrong guess.** The first test of a full disk linked the drafts to `/dev/full`. The store deletes a failed draft, so the
retry succeeded. The test now fills a real file system.
