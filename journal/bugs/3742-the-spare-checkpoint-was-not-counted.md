# 3742: A tiny disk refused an import right after a drop

**Found by.** The fixer of [1530](../decisions/1530-a-backup-fits-its-disks.md), who did not find the cause.

**How it showed.** On disks of 200 MiB with one shard, 2 imports of 9 were refused. The nodes called their disks too small at 41 MB of rows, where 50 MB fit.

**Cause.** A node takes its disk's size for the free space plus the files that it knows of. A listing of the folder, ten times a second, showed one that it did not know:
the store keeps a replaced checkpoint for up to 5 s, so that the next draft can overwrite it. With one shard that is a quarter of the disk, and it outlasts the median of 4 s.

**Fix.** The store reports that file, and the part of it that a draft has yet to overwrite. They count towards the disk's size. They do not count as room for the log, since they are not free yet.

**Test.** `test_the_backups_of_disks_that_refuse_new_rows_fit_back_in`, unchanged but for its mark.

**Cost.** None.
