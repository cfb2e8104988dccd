# 2420: An upgrade between two real releases

**Problem.** Rolling upgrades had been tried only between builds that [differed in no message](../decisions/1812-levels.md), and no step's wait was known. The promise, P69, had no scenario.

| Option | Why, or why not |
|---|---|
| Extend `tests/two_builds.py` | It had no partitions and no zones, and its workers shared the test's process, so all were of one release. Its assertions moved into the scenarios, and it is deleted. |
| Time the steps with the old `embedps bench` | It has a fixed duration, and 0.3.0 can run no `status` or `verify` after `finalize`. Not tried. |
| Scenarios of the promise check, in which each node, worker and command has a release | Chosen. `releases.py` builds 0.3.0 from its commit, and each worker asserts which release it has imported. |

## With faults

`upgrade`, `upgrade-zones` and their twins in memory mode upgrade, roll back, upgrade again and finalize. NumPy and PyTorch workers, a writer, snapshots, a follower and a gateway of 0.3.0 go on throughout.
While the releases are mixed, shards are split and zones are killed, paused, cut off, rebooted or wiped, so copies and fills cross between releases. A fault interrupts `finalize`.
Afterwards both releases train tables with bfloat16 state. `upgrade-recover*` load lost shards from a snapshot of 0.3.0, midway or after `finalize`.

None found a bug in the upgrade. Nor did about fifty commands across releases and levels, except that a snapshot in parts of a table with bfloat16 state can fail if both releases write it.

## What a step waits

Four workers of 0.3.0 each draw 16,384 skewed IDs ten times a second, which is 0.34 million distinct rows a second, from a million rows of 64 floats. Two more workers feed the oracle.
Each node has one thread, and is restarted three times without other faults. Both builds were optimized, 7c0df275 and 9443351c. They ran at raised priority on a shared 32-core AMD EPYC, at load averages of 49 to 73.

| scenario | longest wait, ms | p99, ms | steps | seeds |
|---|---|---|---|---|
| `upgrade-timed`: 4 nodes, on disk | 22, 19, 34 | 15, 16, 19 | 592, 598, 680 | 377071, 199525, 755745 |
| `upgrade-timed-memory` | 25, 36, 42 | 15, 14, 22 | 698, 701, 673 | 245685, 117401, 787285 |
| `upgrade-timed-zones`: 6 nodes, two at a time | 48, 73, 56 | 31, 27, 33 | 702, 579, 582 | 325278, 721317, 51223 |

No step failed, and none passed the target of 100 ms. The longest waits mostly came within 0.7 s after a node had started, not when it stopped. Larger tables and heavier loads were not timed.

The scenarios report these figures and do not judge them. At normal priority and a load average of 140 to 180, the workers themselves fell 52 s behind their schedule.

## Wrong guesses

- I compared a table with bfloat16 state to a second run bit by bit, and all rows differed. Its rounding depends on the entry's index. Without faults two runs differ by up to 2% of the mean weight after 1,500 steps,
  and with the state reset halfway the median row differs by 24 to 43%. The limit is 10%.
- I expected `finalize` to complain of old nodes when all are old. It rightly says that there is nothing to raise.
