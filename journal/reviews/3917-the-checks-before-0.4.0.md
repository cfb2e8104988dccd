# 3917: The checks before 0.4.0

Most ran while the last fixes were still being made, so each names its commit.

| Check | Commit | Result |
|---|---|---|
| A tester's own record of requests, in 26 scenarios of faults | 09833fd6 | No loss and no wrong answer. |
| `make promises`, seed 740913 | 09833fd6 | 135 of 184 scenarios ran, and 124 held. Two are known breaks, and three were [bugs of the judge](../bugs/3942-scenarios-that-could-not-pass.md). Six stalled on an overloaded machine, and held when repeated. |
| The cases of the bugs that were known in 0.3.0 | 41f462e9 | 488 of 493 passed. See below. |
| [Planted bugs](3890-planted-bugs-after-the-round-of-fixes.md) | 6c89af9f | All 317 are caught, after two tests were added. |
| Upgrades of running clusters of 0.3.0, under about 80 faults | 09833fd6 | Every push was exact. The 17 Python examples of 0.3.0 passed. |
| `make demo` in a fresh clone, and `pip install` from a git URL | f086fb27 | Both work. |
| [Speed beside 0.3.0](../measurements/4992-the-figures-of-0.4.0.md#what-do-the-fixes-since-030-cost) | 20b16dda | The top rate is 11% lower. Nothing was tuned. |

## The five cases

- One is the open crash beside a reboot in memory mode, and two are the admission counts of 0.2.0.
- One opens a table while no shard and no catalog has a majority. That now raises, since no node can vouch for the name. Our form of the test allows for it.
- One gave Ray 20 s to start two nodes, at a load of about 100 on 32 cores. It passed when repeated. That Ray was only slow is inferred, from raylets that took 4 s each to start.

## New seeds of the simulator

At 09833fd6, two of 15,000 failed. Both are outages, and no row was lost or wrong.

- `--splits --seed 7000185`: a new shard removed a dead voter, and 74 ms later another lost its disk. That is the known issue of a disk that is lost during a rebuild.
- `--seed 7001887`: of five voters, two were in a lost zone, and one of them kept its vote. The shard served, but could not have lost another.

At 166b3a5e, five of the first 27,000 failed. `tests/known_issues/test_failing_seeds.py` replays them.

- **`--rollbacks --seed 8001940` loses rows.** A shard was recovered, and then its three nodes, which also held the catalog, went back to disks from before that. The next `recover` went on from the other nodes' map. That shows a majority of the later history, so the halted replicas deleted themselves (`give_way_to`). A tester repeated it on real processes, in five runs of five. If the other nodes are up, the replicas are deleted as their nodes start. [4010](../bugs/4010-replicas-gave-way-to-a-map.md) has the fix.
- Two are the lost zone that keeps a vote. In the other two, a lasting fault began within 0.1 s before a third voter was promoted.

## Found in the last fixes

The tester's 26 scenarios ran again at 166b3a5e, and no read was wrong. In one, two shards halted after a node got its old disk and mark back beside a hung disk. That probably equals a machine that is restored with its memory, but 18 staged runs did not repeat it, and those shards' rows were not checked.

Two fixes each caused an outage, which is milder than the loss that it ended. Bugs 4020 and 4021 have their fixes.

- After [3985](../bugs/README.md#recover), a table that was being restored counts as present, so `--from` is refused. `predates_all_tables` should also accept the tables of `loaded_after`.
- After [3980](../bugs/README.md#recover), a full list of tombstones has `unlisted_through` postdated too, which blocks every name. That is needed only if it is above the rolled-back map's newest tombstone.

## The Python tests at a load of 240

Five of 2,056 failed. Two form clusters of 512 and 1,024 shards, whose syncs did not end in time; they now run with the heavy tests.
One ran out of time in a child that imports PyTorch, and one with a push of 60 MiB. In the fifth, a crowd of 3,000 workers took 390 s, and got 1% more bytes than its bound allows.
For those three, the load is the inferred cause, and nothing was changed.
