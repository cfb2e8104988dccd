# 5504: A claim did not reach a rolled-back shard that had moved

**Found by** the simulator (K17, `--rollbacks --seed 7201225`), and on real processes by the tester of the known issues (W125).

**How it showed.** A shard was moved by a drain, and then all disks went back to before that. The worker that remembered 11 pushes halted the catalog, but not the shard, which served 1 to others and took new pushes.

**Cause.** The worker keeps its later map, so it showed its claim only to nodes that no longer had the shard.

| Option | Verdict |
|---|---|
| A node that lacks the shard passes the claim on | It needs a new note between nodes. The shard may also have moved to nodes that the rollback has left empty or stopped. |
| The client routes by the older map | Former members have older maps too, and it would read their rows. |
| The client shows its claims to the older map's voters, and ignores their answers | **Chosen.** It works with nodes of any release. Workers of 0.5.0 keep the bug. |

**Fix.** `core/older_maps.rs`. A client with claims that asks a node for the map, and gets one that it does not take, fetches that node's whole map. A node that merely lags costs it that one request.

**Test.** `test_a_client_halts_a_shard_that_had_moved_since_the_disks_were_saved`. The seed passes too, though level 4 may have changed its faults, and so do 450 seeds with `--rollbacks`.
