# 3741: Nodes on one disk each counted all its room

**Found by.** The fixer of [1530](../decisions/1530-a-backup-fits-its-disks.md), and the review of known limits.

**How it showed.** Three nodes on 600 MiB took twice the rows that they should. Then no checkpoint fitted, and all pushes waited.

**Cause.** A node's disk was its own files plus all the free space.

**Fix.** Each node announces its file system, as a hash of the boot's ID and the device. The catalog's leader tells it how many others keep rows there. Its disk is then its own files plus an equal part of the free space,
for its rows, its log, and what placement and restores are told. These parts add up to the disk, however much each node holds, so only a count travels, and that rarely changes.

| option | why not |
|---|---|
| Files in `/dev/shm` | Containers that share a disk each have their own. |
| Nodes tell each other what they take | A small disk fills between two announcements. |

**Test.** `test_nodes_that_share_a_disk_refuse_new_rows_while_their_checkpoints_fit`, and `a_node_counts_its_own_spare_files_and_its_part_of_the_free_space`.

**Cost.** Two fields and a note, of level 2. A node that holds more than its neighbours, or whose neighbours have longer logs, refuses rows sooner than the sum would require. So do nodes with separate quotas on one file system.
Nodes of other clusters count as any other program does. Neither do subvolumes of one pool, or containers' overlays, show as one disk. A restarted node counts all the space until it hears from the catalog.
