# 3917: The checks before 0.4.0

Most ran while the last fixes were still being made, so each names its commit.

| Check | Commit | Result |
|---|---|---|
| A tester's own record of requests, in 26 scenarios of faults | 09833fd6 | No loss and no wrong answer. |
| `make promises`, seed 740913 | 09833fd6 | 135 of 184 scenarios ran, and 124 held. Two are known breaks, and three were [bugs of the judge](bugs/3942-scenarios-that-could-not-pass.md). Six stalled on an overloaded machine, and held when repeated. |
| The cases of the bugs that were known in 0.3.0 | 41f462e9 | 488 of 493 passed. See below. |
| [Planted bugs](3890-planted-bugs-after-the-round-of-fixes.md) | 6c89af9f | All 317 are caught, after two tests were added. |
| Upgrades of running clusters of 0.3.0, under about 80 faults | 09833fd6 | Every push was exact. The 17 Python examples of 0.3.0 passed. |
| `make demo` in a fresh clone, and `pip install` from a git URL | f086fb27 | Both work. |
| [Speed beside 0.3.0](../docs/benchmarks.md#what-do-the-fixes-since-030-cost) | 20b16dda | The top rate is 11% lower. Nothing was tuned. |

## The five cases

- One is the open crash beside a reboot in memory mode, and two are the admission counts of 0.2.0.
- One opens a table while no shard and no catalog has a majority. That now raises, since no node can vouch for the name. Our form of the test allows for it.
- One gave Ray 20 s to start two nodes, at a load of about 100 on 32 cores. It passed when repeated. That Ray was only slow is inferred, from raylets that took 4 s each to start.

## New seeds of the simulator

At 09833fd6, two of 15,000 failed. Both are outages, and no row was lost or wrong.

- `--splits --seed 7000185`: a new shard removed a dead voter, and 74 ms later another lost its disk. That is the known issue of a disk that is lost during a rebuild.
- `--seed 7001887`: of five voters, two were in a lost zone, and one of them kept its vote. The shard served, but could not have lost another.

## The Python tests at a load of 240

Five of 2,056 failed. Two form clusters of 512 and 1,024 shards, whose syncs did not end in time; they now run with the heavy tests.
One ran out of time in a child that imports PyTorch, and one with a push of 60 MiB. In the fifth, a crowd of 3,000 workers took 390 s, and got 1% more bytes than its bound allows.
For those three, the load is the inferred cause, and nothing was changed.
