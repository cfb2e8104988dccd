# 0250: A simulator's mode in which a minority keeps its faults

**The problem.** Every mode of the simulator mended all faults before it asked for service. So none could find [170](0170-a-leader-with-a-full-log.md) to [175](../bugs/0175-elections-and-slow-disks.md), in which a sound majority waits for its worst member.

**What was chosen.** `--lasting` (`sim/src/lasting.rs`) takes a seed's usual plan, with three or five replicas. A minority gets up to three faults each, for good: down, paused, a slow CPU, a slow, hung or full disk,
failing checkpoints, and links or lanes cut in either direction, to nodes or to a worker. It may have been rebooted or wiped first. The others are restarted, paused, cut off and drained for a while, and tables and workers come and go.
Then, for up to 50 s, every open push must be answered and every shard must serve, within 30 s each time, and no group may keep electing. Half the seeds have a grace so long that no repair hides the fault.
`make test` runs 2,000 seeds, which take ten minutes of one core.

**What it found.** [253](../bugs/0253-a-follower-passed-its-log-limit.md), in one seed of 400. Then [254](../bugs/0254-a-slow-leader-and-a-follower-that-it-cannot-reach.md) and [255](../bugs/0255-handing-the-catalog-to-a-slow-disk.md), each in one of some 6,000. One bug is left open, for lack of time: a leader that is cut off from a worker, and
from the lane on which its followers relay pushes, sees no work and stays (`a_leader_that_no_push_reaches_gives_way`). The followers would have to tell it of the pushes that it misses.
The planted bug `stuck-leader-stays` shows that it would have found 170.

**What it leaves out.** The faults of open bugs, which its first lines list: a reboot beside the faulty minority, nodes with little memory, connections that carry nothing, and that last one. A worker whose connection to
a leader stays open and silent takes no other way, by design, so here such connections always time out.

**Attacked.** A second reader looked for needless elections from 251 to 255. Four nodes on an overloaded machine ran `embedps bench` for 20 s each: the usual load, `--no-pause` on disk and in memory, and `full-step`.
No group began a new term. Beside them 0.2.0 began four, in one of its runs.
