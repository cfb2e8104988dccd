**The catalog's part is mended** ([942](942-a-longer-map-halted-the-catalog.md)). With 30 or 70 leaders nothing halts now. With 130 their shard's members had a higher index than the present ones, so they were not dismissed. That is mended too, if the shard has had a push since their disks were saved ([1013](1013-former-members-with-a-higher-index-stayed.md)).

**Why it is open.** In an idle shard each side holds the other's last update, and the higher index lets the former members dismiss present ones. In the story the node of both sides goes over to them, and all halt. No push is lost.
To let the map alone decide was considered and not built: the old rule would then end one side while the new one ended the other, and with late notes no replica might be left. Taking the old rule away means that the map, its steward and every replica
stop ordering members by their index, which decides all ordinary deletions. That is too much risk for one `recover` after a very rare fault.

**Test.** `former_members_that_have_outgrown_an_idle_shards_log_give_way`, expected to fail.
