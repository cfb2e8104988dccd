# 0888: Former members with a longer log can halt a sound shard

**How it showed.** Two former members return on old disks, cut off, and elect thirty leaders while the present ones are idle. Then they give up their third voter. When the cut ends, the present catalog halts.
If the shard has had no push since they parted, the voter that both sides count as theirs changes sides, and the shard halts too. If it has, the present shard goes on. No run lost a push.

**Cause.** A map gives way only to one that contradicts it. Theirs has a version beyond the present catalog's log, so it passes for one that the catalog has lost. And a shard's members still count as newer by their index.

**The catalog's part is mended** ([942](0942-a-longer-map-halted-the-catalog.md)). With 30 or 70 leaders nothing halts now. With 130 their shard's members had a higher index than the present ones, so they were not dismissed. That is mended too, if the shard has had a push since their disks were saved ([1013](1013-former-members-with-a-higher-index-stayed.md)).

**Why it stayed open.** In an idle shard each side holds the other's last update, and the higher index lets the former members dismiss present ones. In the story the node of both sides goes over to them, and all halt. No push is lost.
To let the map alone decide was considered and not built: the old rule would then end one side while the new one ended the other, and with late notes no replica might be left. Taking the old rule away means that the map, its steward and every replica
stop ordering members by their index, which decides all ordinary deletions. That is too much risk for one `recover` after a very rare fault.

**Test.** `former_members_that_have_outgrown_an_idle_shards_log_give_way`, which passes since [3605](3605-former-members-halted-an-idle-shard.md).
