# 3688: Two limits that stay

> **Partly superseded** by [3840](3840-a-deletion-is-one-push.md). A deletion is now applied whole or not at all. The first limit stays.

## `recover` undoes an alter that no answering node remembers

An `alter` returns once the catalog and every shard have it, and every node stores the map. So this takes old disks under all the nodes that answer.
Those disks are, byte for byte, what they would be if the `alter` had never been called, and in that case the old definition is right. No rule can tell the two apart.
To wait for the silent nodes would make `recover` useless, since it is for nodes that are gone. To lift every lifetime would undo bounds that nobody has altered, and fill the nodes.
The plan says that such changes are lost. The case is `tests/known_issues/test_unremembered_alter.py`.

## A huge deletion that is in doubt can be applied in part

It goes in pieces only if a node cannot hold it whole ([3372](../bugs/3372-a-deletion-was-applied-in-part.md)). A fix is possible, but none was built. These were weighed.

| Option | Verdict |
|---|---|
| Refuse it. | Deleting is how a full node gets room, and programs that work today would fail. |
| Replicas collect the pieces, and apply them together. | That takes the memory which they lack. Packing helps only with dense IDs. |
| The client leaves out the IDs without rows. | It races with pushes, and does nothing if most IDs have rows. |
| Pieces mark rows, and a last entry deletes the marked ones. | It needs no memory, but misses a row that is created between its piece and the end. Checkpoints, copies, cuts and splits would all have to carry the marks. |
| Replicas spool the pieces to disk. | It is exact. But the spool becomes replicated state that copies and splits must carry, and memory mode would need its disk to apply a push. |

The last seemed the one to build. [3840](3840-a-deletion-is-one-push.md) has since fixed the bug in another way.
