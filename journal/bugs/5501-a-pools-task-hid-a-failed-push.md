# 5501: A pool's task hid a failed push

**Found by** the tester of plain use (L122), and by the review of the known issues (K10).

**How it showed.** In a `multiprocessing.Pool`, a `push_available` that a full cluster refused printed nothing, and the job exited with 0. In a `ProcessPoolExecutor` any refused push was printed, but failed nothing.

**Cause.** A daemonic process waited for a partial push without looking at the outcome. An executor ignores its workers' exit codes, which were the only report.

**Fix.** A partial push is confirmed like any other. Clearing its mask after a timeout would be wrong, since the push may still be saved. For executors:

| Option | Verdict |
|---|---|
| Wait for each push in any child of `multiprocessing` | It would slow every trainer that `torch.multiprocessing.spawn` starts, from 0.3 ms to 20 ms a push ([4381](../decisions/4381-an-ordinary-end-loses-no-push.md)). |
| Wait for each push in an executor's worker | It needs private names to tell such a worker, and still slows it. |
| Flush before the worker sends a result | **Chosen.** It wraps one private function, `_sendback_result`. Pushes stay in the background, and a failure fails the task that made it. |

**Elsewhere.** Workers of `multiprocess` and `billiard` now count as daemonic. Any `embedps.Error` that ended a `with` block excused all lost pushes, and now only a `PushError` does. `embedps.ray.Cluster.stop` waits for the driver's pushes.
An `_exit` from C, or one imported before the client connected, still runs no code of ours.

**Tests.** `tests/api/test_daemonic_processes.py`, `test_a_push_that_another_tables_restore_has_refused_is_reported` and `test_a_driver_that_ends_saves_its_last_pushes_first`.
