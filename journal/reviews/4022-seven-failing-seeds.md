# 4022: Seven failing seeds

`tests/known_issues/test_failing_seeds.py` replays them. The causes come from their traces. No fix was tried.
None shows a loss or a wrong answer. But each run ends at its failure, so the checks after it did not run.

| Seed | Kind | Cause |
|---|---|---|
| `--alterations` 8003390, `--writers` 8003390 | Less redundancy | Two of a shard's five voters are destroyed with their zone. One loses its vote. The other keeps it, since `without_unheard_voter` never leaves a group more than one short. The shard serves with three of four, and cannot lose another. |
| `--cuts` 8002345 | Outage | Each shard loses a voter with its zone, and the rows of a second voter do not fit in its memory. So nothing commits, not even the demotion. The node says to raise `--memory-limit`. The simulated operator never does, since `once_repaired` first waits for the demotion. So the judge asks for too much here. |
| `--upgrades` 8002010 | Outage | In memory mode, one voter is paused, and another loses power. 24 ms later the leader logs the demotion of the paused one. That leaves two voters, of which one is gone, so no leader is elected again. Both survivors have the whole log, but the shard needs `recover`. The upgrade had ended 13 s before. |
| `--lasting` 8003616 | Less redundancy | Of three nodes, n0 and n2 cannot reach each other. The lead passes between n0 and n1, and n0 demotes and removes the sound n2. The groups that n1 then leads take n2 back. Shard 0 stays with n0, and serves with two voters for the run's last 14 s. Why the lead goes back to n0 is not known. |
| `--cuts` 8002520 | A slow split | Under training and cuts, a split has not ended after 62 s. It never stalls or starts anew, but sends only about three small parcels a second. The seed has pieces of 165 bytes, and copies 17.7 kB a second. An earlier split of the run took 8 s. What sets that pace, and whether it would end, is not known. |
| `--upgrades` 8002393 | A node is left out | A new node takes a map at 5.1 s, and announces itself to a former leader of the catalog. So `finalize` does not know of it, and raises the level 1 ms before its next announcement. From 5.7 s on, no node answers it, and it logs nothing. It holds no replica. |

That the last one's node runs the old release is inferred: the simulator draws it for three in ten such nodes, and `hear_level` drops their frames.
Such a node must stay out, but should say why. The simulated operator upgrades only the nodes of the map.
