# 4381: An ordinary end of a process loses no push

**Problem.** [3826](3826-exits-that-run-no-code.md) argued that no fix was possible, and took the loss for a matter of refused pushes. Both guesses were wrong.
On a healthy cluster, a task in `with multiprocessing.Pool()` lost 2 to 6 of its 8 pushes, and `os._exit(0)` lost 1 to 4 of 8.

**`os._exit`.** Once a client has connected, `os._exit(0)` closes it as a normal exit does, and a failure makes the code 1. Any other code waits for nothing, so watchdogs work as before.
It cannot reach `_exit` from C, or a name that was imported earlier.

**Pools.**

| option | what it gives | why not |
|---|---|---|
| Wrap the lock that a worker takes to send a result | It was built, [in 65 lines](../patches/4381-a-flush-before-each-result.patch). Pushes stay in the background, and a failure fails the task. | It replaces private attributes of `multiprocessing`, and misses daemonic processes outside a pool. |
| Flush in a handler of SIGTERM | Pushes stay in the background. | Only the main thread can install it, the handler is the program's, and the task has long returned when a push fails. |
| Every push waits | It closes every way out. | A push of 2,000 rows took 20 ms in place of 0.3 ms. |
| A push waits in a daemonic process | Chosen. `Process.daemon` is public, and means just this: the parent may end it without notice. | Such a worker pays one acknowledgement for each push. |

A failed wait raises `PushUnconfirmed`, which is no `embedps.Error`. A call that raises one of those has sent nothing, and programs repeat it, which here would apply a push twice.
`push_available` waits too, but does not raise, since its caller has accepted an outage's losses.

The workers of a `ProcessPoolExecutor` are not daemonic. They end in order, and flush then. A push that is refused there is printed, but does not fail its task.
