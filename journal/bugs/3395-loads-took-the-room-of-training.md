# 3395: Imports and restores took the room that training needs

**Found by.** The testers of known issues and of backups.

**How it showed.** An import of new IDs failed after 12,695 of 14,000 rows, and left the node full. A restore filled a cluster in which another job had begun since. The snapshot of a cluster that imports had filled did not fit back in.

**Cause.** The check of an import took its IDs for those that the table had, and every index for as full as it gets. Any import, and any restore of the cluster's own snapshot, could use all the room that is kept for backups.

**Fix.** If an import might not fit, it counts the IDs that it adds, and reckons the index for that number. Plain files get only the room for rows. Exports get a little more than pushes can reach, and restores more than exports. A snapshot names the tables that it was taken beside, and may fill its cluster only while no other table can grow.

**Test.** `test_load_room.py`.

**Cost.** An import that comes near the limit reads all IDs of its files and of its table once more. Plain files that only fitted into the room for backups are now refused. Rows that training adds during an import can still make it fail midway. A snapshot of level 1 names no other tables, and keeps the old rule.
