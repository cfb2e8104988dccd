# 888: Open: former members with a longer log halt a sound cluster

**How it shows.** Two former members return on old disks, cut off, and elect thirty leaders while the present ones are idle. Then they give up their third voter. When the cut ends, the present catalog halts.
If the shard has had no push since they parted, the voter that both sides count as theirs changes sides, and the shard halts too. If it has, the present shard goes on. No run lost a push.

**Cause.** A map gives way only to one that contradicts it. Theirs has a version beyond the present catalog's log, so it passes for one that the catalog has lost. And a shard's members still count as newer by their index.

**Why it is open.** Their nodes would have to take a map with a lower version, and nodes and clients ask for maps by version. The shards would need the rule of [723](723-a-catalog-replica-on-both-sides.md).
Both change what may be deleted, to spare one `recover` after a very rare fault. Neither was tried.

**Test.** `former_members_that_have_elected_many_leaders_give_way`, expected to fail.
