# 5800: A task on Ray returns only once its pushes are saved

**The problem.** A driver that has its workers' results stops the cluster or ends, and their unacknowledged pushes are lost in silence ([bug 5802](../bugs/5802-ray-workers-lost-their-last-pushes.md)).

**Options.** Only the last was built, and the others were not timed.

| Option | Verdict |
|---|---|
| Each push waits, as in a daemonic process | It would end pipelining for all training on Ray. |
| `stop()` waits until the nodes are quiet | A guess: the nodes do not see pushes that are still queued at a worker. |
| Workers enlist with the launcher, and `stop()` asks them to flush | Free until the end, but it needs a thread in each worker and a rule for dead ones. It does nothing for a cluster that is not Ray's, or for `ray.kill`. |
| Wait at the end of each task and call | Chosen. It is the rule that a `ProcessPoolExecutor` has, and it lets a refused push fail its task. |

**What it costs.** An actor that is called once for each step waits for one acknowledgement in each call, and so does any call of an actor that trains on another thread. In an outage that is up to a minute.
It wraps a private method of Ray's worker, `record_task_log_end`, since Ray has no hook. It has run with Ray 2.61 only.

A later, rough measurement gave these milliseconds for a step, in three alternating runs on three busy cores with a checked build. A step pulls and pushes 4,096 rows of 16 values, on three nodes.

| Steps in a call | Other work in a step | Without the wait | With it |
|---|---|---|---|
| 1 | None | 6.9 to 11.6 | 28.5 to 29.5 |
| 1 | 20 ms | 29.4 to 35.2 | 41.0 to 43.3 |
| 50 | None | 3.5 to 4.5 | 4.2 to 4.9 |
| 50 | 20 ms | 26.5 to 29.2 | 26.1 to 30.1 |

So one step in each call makes the pushes synchronous. The wait stays, since a worker cannot know which call is its last.

**Actors differ from tasks.** An actor goes on after a call, and may train on another thread while the driver polls it, as in Ray Train. While such a thread lives, a call leaves it its failures, and a timeout is only a warning.
At first that held for every actor, which was [bug 5821](../bugs/5821-an-actors-call-returned-without-its-pushes.md).
