# 999: Open: one of two voters loses its disk

**How it showed.** In the [check](620-the-second-checks.md) of 82c120a, `moves-wide` broke P12, P16 and P21. Three nodes were paused for 4.4 s, with a grace period of 2 s, and five shards removed a voter.
It returned and began a new copy. Under a second later one of the two voters got a disk from before it had those replicas. The shards refused until the end, and `status` named `recover`, which the scenario does not run. No wrong answer was seen.

**Cause.** It is the cost of [480](480-a-dead-voter-and-a-reboot.md): the removed voter no longer counts, so one more fault takes half of the voters. Only one disk was ever harmed, so it breaks the promise all the same.

**Fix.** None has been tried. Each entry that two voters commit is on both, so the survivor has every push, and could admit a new voter by itself. But it must first know that its own disk is not old, and that the other has not gone on with further members.

**Test.** `a_shard_serves_though_a_disk_is_lost_as_a_given_up_node_returns` is expected to fail. `recover_loses_nothing_if_a_disk_is_lost_as_a_given_up_node_returns` shows the way out.
