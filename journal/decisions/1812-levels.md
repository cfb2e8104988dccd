# 1812: Levels, floors and finalize

> **Partly superseded** by [4383](4383-level-3-keeps-level-1.md), on which levels one program speaks.

## The problem

The handshake demanded equal versions, and a start rewrote the folder's version at once. So an upgrade stopped the cluster, with no way back.
Worse, a record with a good checksum that did not parse counted as damage. A rollback would have set the whole log aside on every node.
The test for that found a second place, which I had missed: if such a record was in the log's last batch, it passed for a torn write, and was silently overwritten.

## The design

A program speaks two adjacent levels, and uses the active one. `finalize` has every node sync its folder's *floor*, and then has the catalog raise the level.
Each shard's leader logs it, so that replicas change their rules at one entry.

| question | rejected | chosen |
|---|---|---|
| Where is the floor? | In the log. That can be lost while the checkpoints stay. | In the identity file, written in the log's order. |
| Whom does a handshake turn down? | Programs below the floor. An interrupted `finalize` would cut off a node that was rolled back meanwhile. | Programs that lack the higher of the two sides' active levels. |
| How does `recover` keep the level? | The command takes the highest that it sees. It may not see the only node that knows. | Every frame carries the level, and the catalog's leader puts a higher one back into the map. `recover` has no rule for it. |
| What of a node that `finalize` did not reach? | Trust it to have a floor. A replaced or rolled-back disk has none. | It drops frames of the new level until it has synced its floor. An old program is turned down, and keeps its data. |
| Must a worker speak the level? | Yes, in the handshake. Then `finalize` would stop old workers. | Only for the requests that carry the cluster's map or reports. |

The handshake's HMAC now covers both greetings whole, and the levels are judged after the proofs.

## Evidence, and its limits

Stories replace nodes under load, roll them back, finalize twice, cut the power at each step, and recover the catalog from before the upgrade. `embedps-sim --upgrades` does it among random faults.
The simulated disk fails a run if anything of a level reaches it below that floor.

Of its first 1,000 seeds, 999 passed. Seed 238 never raised the level: two nodes of a zone were destroyed, and the catalog waited for that zone beyond the simulator's patience.
My first version of that mode waited for a settled cluster while a tenth of the packets were lost, which two seeds never reached. Its opening restarts now have a calm network.

`tests/two_builds.py` did the same with real processes under load, once, against a build that also spoke level 2. The old build's workers went on, and their record passed the checker.

There is only one real level. The two releases differed in what they speak, but not in a single message, and no step's wait was measured.
A piece of a checkpoint that does not parse still counts as damage, because its checksum depends on where its fields end. The floor and the level in the checkpoint's head keep
an old program from getting that far.
