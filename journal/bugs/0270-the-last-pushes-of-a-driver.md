# 0270: On Ray, the cluster was stopped before the driver's last pushes were saved

**How it showed.** A driver pushed, left its client open, and ended. It waited 30 s, printed "pushes may be lost", and exited with 0. The rows lacked 3 or 4 of its 20 pushes.

**Cause.** The fix of [212](0212-a-driver-that-just-ends.md). Its `atexit` handler is registered after the one that closes clients, and so ran before it.

**Fix.** The handler closes the process's clients first. It also does nothing once the driver has left the Ray that has its actors, where it used to raise after a second `ray.init`.

**Test.** `test_a_driver_that_ends_saves_its_last_pushes_first`.

**Cost.** An `atexit` handler that was registered before `start` finds the clients closed, those of other clusters too.

**Attacked.** A second reader went through the order of the handlers, forks and a snapshot that is under way, ran the test, and found nothing.
