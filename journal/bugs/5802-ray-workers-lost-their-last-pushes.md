# 5802: On Ray, the end of a job dropped its workers' last pushes in silence

**Found by** the second tester of the clients.

**How it showed.** An actor pushed 20 steps and returned, and the driver's `with` block ended. 13 to 20 steps were saved, and the driver exited with 0.

**Cause.** A client flushes when its process ends. Ray's workers outlive their tasks, end only after the nodes have stopped, and have exit codes that nobody reads.

**Fix.** A task or an actor's call waits for its process's pushes before its result is sent. [Decision 5800](../decisions/5800-ray-tasks-wait-for-their-pushes.md) has the options. The driver's own pushes were already covered by then.

**Test.** `test_a_task_or_an_actors_call_returns_only_once_its_pushes_are_saved` in `tests/integrations/test_ray.py`.
