# 0483: Shards that waited for `recover` held up the repair of others

**How it showed.** Two nodes of one zone died, and the shards of one also saw a reboot. The other's shards were not repaired in 40 s.

**Cause.** The catalog took a group whose nodes were up for one that could move. Its copies never began, and held both places for copies at each new node.

**Fix.** Announcements name the groups in which the node knows a leader. A shard that none has named for four periods gets no new target, and holds no place. Followers count too, since a leader may not reach the catalog.

**Cost.** A few bytes for each replica in an announcement.

**Test.** `test_shards_that_wait_for_recover_hold_up_no_other_repair`.

**Attacked.** By reading, and by running its test. Nothing was found.
