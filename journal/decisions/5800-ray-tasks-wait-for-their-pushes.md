# 5800: A task on Ray returns only once its pushes are saved

**The problem.** A driver that has its workers' results stops the cluster or ends, and their unacknowledged pushes are lost in silence ([bug 5802](../bugs/5802-ray-workers-lost-their-last-pushes.md)).

**Options.** Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Each push waits, as in a daemonic process | It would end pipelining for all training on Ray. |
| `stop()` waits until the nodes are quiet | A guess: the nodes do not see pushes that are still queued at a worker. |
| Workers enlist with the launcher, and `stop()` asks them to flush | Free until the end, but it needs a thread in each worker and a rule for dead ones. It does nothing for a cluster that is not Ray's, or for `ray.kill`. |
| Wait at the end of each task and call | Chosen. It is the rule that a `ProcessPoolExecutor` has, and it lets a refused push fail its task. |

**What it costs.** An actor that is called once for each step waits for one acknowledgement in each call, and so does any call of an actor that trains on another thread. In an outage that is up to a minute.
It wraps a private method of Ray's worker, `record_task_log_end`, since Ray has no hook. It has run with Ray 2.61 only.

**Actors differ from tasks.** An actor goes on after a call, and may train on another thread while the driver polls it, as in Ray Train. So a call raises only its own thread's failures, and a timeout is only a warning: the pushes are still under way.
A driver that ends its job during such an outage still loses them, with that warning and exit code 0.
