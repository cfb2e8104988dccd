# 0330: Unreadable replicas came back in a history that the map had replaced

**How it showed.** Two of three disks gave read errors, and `recover` started the shard anew on the third node, which then went down. The two were mended and restarted.
They elected a leader of the old history and saved pushes, though their own maps showed the new one. The third node's return would have undone those pushes.

**Cause.** A replica hears of its members in the map only when that changes. One that is [given up](0300-a-read-error-that-had-passed.md) is not there to hear it, and its record stays until a copy is whole.

**Fix.** A replica that is opened from the disk hears what its node's map says, both at a start and after a repeated read. So these two retire.

**Test.** `unreadable_replicas_that_the_map_has_replaced_save_nothing`, and the planted bug `reopened-without-the-map`. The simulator's disks can now fail a checkpoint's read.

**Cost.** None is known.

**Attacked.** A second reader replayed the planted bug, which its story catches, and mixed restarts, mended disks and cuts of the first node at random moments in the simulator. Nothing broke.
