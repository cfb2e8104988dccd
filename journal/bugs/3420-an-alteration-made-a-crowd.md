# 3420: An alteration made a crowd that no message could carry

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** A team pushed 28,800 wide rows whose hashes share ten bits, and then gave the table admission. A wiped node never got the shard back, since one piece had 354 MB.

**Cause.** Pushes were bounded by the crowds of the table's present definition. Admission makes one crowd of each bucket, and no shard can refuse an alteration.

**Fix.** Every table's crowds are those of the widest buckets, so the bound no longer depends on what can be altered. The recount after an alteration is gone. Two other ways were rejected on paper: a bucket that is parted between pieces has two stamps and cannot be replayed, and asking the shards first needs a fence against later pushes.

**Test.** `tests/test_team_bounds.py::test_a_shard_can_be_rebuilt_whatever_a_team_alters`.

**Cost.** One table can have about 256 GiB in one shard, counted as float32 with its state. A scan of a table of several GiB reserves a thousandth of it, so fewer run at once. Neither was measured. Rows that an earlier release let in are not checked again.
