# 0007: A rebooted replica takes a floor, and copies no log

> **Partly superseded** by [0025](0025-lives.md), which numbers a replica's lives after all. The floor remains.

**Problem.** After a reboot a disk may be an old one. Its replica may have forgotten a vote, or an entry that it
confirmed, and messages from its earlier life may still be on their way.

**The starting design** had it ask every other member, copy the best log among them, and have each of them drop all
messages from its earlier lives. That needs a second way to transfer logs, and an order on lives. A counter on the disk
gives none, since the disk is what may have gone back.

**Choice.** Keep the asking, and let Raft do the rest.

- A leader or candidate that is asked moves to a new term. Raft's own rules then void all that the asker's earlier life
  said, and reset what the leader believed of its log. The price is one election for each rebooted replica. The old
  leader stands at once, and pulls do not notice.
- The asker takes the best log end as a *floor*: it votes for nothing shorter, and catches up as any follower does.
- A node with an empty disk is no witness. Counting it would let two faults lose a push in silence.
- Five replicas need no rule of their own. If a witness is away, the three sound ones replace the asker.
- A replica's ID is drawn by the node that creates it, so no late message can make a lost replica again, and no
  tombstones are needed.

**Guessed wrong.** I stored the floor on disk and passed it on to later askers, to be safe. The simulator showed B take
its floor from an uncommitted entry of A, and A come back on an old disk and take the same floor from B. No log could ever
reach it. The floor now lives in memory only, and sinks with its witness.

I also took "ask every other voter" to cover every old disk. It does not cover one from a time when the replica was the
only voter. That was a documented edge until 025.
