# 3840: A deletion is one push

**Problem.** A deletion that a node could not take whole went in pieces ([1441](1441-what-a-full-node-takes.md)). A client that closed or died in between left it applied in part,
though "in doubt" means once or not at all ([3841](../bugs/3841-a-huge-deletion-was-applied-in-part.md)).

| Option | Verdict |
|---|---|
| Replicas collect the pieces, and apply them together. | That takes the memory which they lack. |
| The client leaves out the IDs without rows. | It races with pushes, and does nothing if most IDs have rows. |
| Pieces mark rows, and a last entry deletes the marked ones. | It misses a row that is created between its piece and the end. Checkpoints, copies, cuts and splits would all have to carry the marks. |
| Replicas spool the pieces to disk. | It is exact at any size. But the spool becomes replicated state that copies and splits must carry, and memory mode would need its disk to apply a push. |
| Only refuse what does not fit. | It is the simplest. But a full node of 256 MiB has millions of narrow rows, whose IDs take more than its largest push. One call that empties such a table works in 0.3.0. |
| Pack the IDs, and refuse what still does not fit. | Chosen, and the only one built. It adds no state to a replica, and the client's pieces are gone. |

**The packed form** has the distances between the sorted IDs, seven bits to a byte. Dense IDs take one or two bytes each, and hashes about seven. Repeats are left out.
Runs would be shorter with one shard, but routing scatters them among several. They would also let a few bytes ask for unbounded work. Here each ID takes a byte at least, so a bound on the bytes keeps the work within that of the largest plain push.
A replica never unpacks the whole: each stripe walks through the bytes, and picks its own IDs.

**Only large deletions are packed,** those that a full node might refuse. The form needs level 2, and a worker's map does not tell the level. The leader refuses a packed one until `upgrade finalize`. We took that to spare ordinary deletions, which was wrong ([3960](../bugs/3960-deletions-were-refused-during-an-upgrade.md)).

**Guessed wrong.** That parts of the full size would take the least full nodes past their limit again ([1043](../bugs/1043-large-deletions-on-a-full-small-node.md)).
The leader now refuses them before they are replicated. With six of 4.9 MB at once, nodes of 64 MiB peaked at 49 MiB with 8 shards, 48 with 32 and 54 with 128, in one run each.
