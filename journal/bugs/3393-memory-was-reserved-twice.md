# 3393: The catalog reserved memory twice, or refused what was free

**Found by.** The testers of tables and of backups.

**How it showed.** Several clones or restores each got the room of one. A full cluster that was loading its rows took a table of 127 MiB. A table was refused right after an `alter` had freed its memory.

**Cause.** The last step of a restore asked nobody. Announcements leave out the replicas that load. And only a drop made the leader wait for new announcements.

**Fix.** `catalog/reservations.rs` is the one account for creations, alterations, restores and clones. A replica that its node has not sized counts as large as its peers, and the leader declines while nobody knows. A refusal waits for announcements from after the request, which covers deletions and expiry too. The leader checks before it proposes, so level 1 is protected as well.

**Test.** Three tests in `test_reservations.py`.

**Cost.** A refusal takes a second longer. While no replica of a shard has its rows, no large `max_rows` can be reserved.
