# 0629: A test waited for a dead node to stay a voter

**How it showed.** `test_a_repair_that_fits_nowhere_waits_for_the_memory_that_status_asks_for` gave up waiting for "the repairs that fit", which had all ended within three seconds.

**Cause.** It took a shard to be at rest if its replicas were its target. Since [480](0480-a-dead-voter-and-a-reboot.md) a dead voter is removed, though it stays in the target where no successor has room.

**Fix.** The test now requires that the replicas are the target without the dead node. Its load, limits and other assertions are as they were.

**Cost.** None.

**Attacked.** A second reader compared both conditions and ran the test. The old one could hold only while the dead node stayed a voter, which 480 ends. The new one is as strict: every live node of a target must be a replica, and no other may be.
It also demands the dead voter's removal from every shard.
