# 5619: `restore --table` took a new cluster's empty table

**Found by** the tester of the fixes to backups, by reading.

**How it showed.** A lost cluster's last snapshot lacked a table that an earlier one had. Its successor created the table, and was backed up into the same folder. The restore took that empty table, with no error.

**Cause.** The choice was compared only with the newest snapshot of each other series.

**Fix.** If the choice is this cluster's own, another cluster's series is read back to its newest snapshot that has one of the wanted tables.

**Test.** `test_nor_does_it_if_the_lost_clusters_last_snapshot_lacks_the_table`.
