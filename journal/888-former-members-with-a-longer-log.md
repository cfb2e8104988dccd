**The catalog's part is mended** ([942](942-a-longer-map-halted-the-catalog.md)). With 30 or 70 leaders nothing halts now. With 130 their shard's members have a higher index than the present ones, so they are not dismissed. They halt, and `status` calls the shard halted, while the present members serve.

**Why it is open.** The shards would need the rule of [723](723-a-catalog-replica-on-both-sides.md). But replicas, the map and `status` all order a shard's members by their index, and that decides what is deleted.
A fix seems possible, and was not tried: it could not have been attacked in time, and would spare one `recover` after a very rare fault.

**Test.** `former_members_that_have_outgrown_a_shards_log_give_way`, expected to fail.
