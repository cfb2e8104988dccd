# 1511: The exit code, in programs with threads

> **Partly superseded** by [4381](4381-an-ordinary-end-loses-no-push.md). `os._exit(0)` now flushes, and a push in a pool's worker waits until it is saved.

**Problem.** Of 24 ways to end a program, tried against the exit code of 1391, two common ones gave the wrong code.

**A lost push, exit code 0, and nothing printed.** A task in a `ThreadPoolExecutor` pushed, and its next call raised for the refusal. Nobody asked the future.
The failure counted as seen, so the close at the exit kept quiet.

| option | verdict |
|---|---|
| `threading.excepthook` | Pools do not call it. |
| Count only handles and flushes as seen | A script that dies of the error would print it twice. |
| **Count the next call's error only for the thread that closes** | Chosen. A thread that means to go on calls `flush`, as it had to anyway. |

**Exit code 1 on a healthy cluster.** A daemon thread was still pushing at the exit. `close` waited for the pushes before it, went on admitting new ones,
and then gave those up as in doubt. Waiting until none is left might never end. So `close` now refuses new pushes from its start.

**Left as they are.** `os._exit(0)` skips the last flush, a `multiprocessing` pool hides its workers' codes, and `sys.exit(256)` is 0 to the shell.
A `close` in an exit handler sets the code even if that handler catches the error.

## The next call's error went to the wrong callers

- Beyond 1,024 failures, the newest was merged into the one before. So it was raised in that one's thread, and again after its handle had shown it.
  Now the oldest two with the same audience are merged. One inexact case is left: if over 1,024 failures pile up unseen, and the program then
  looks at every handle, its next call still raises once.
- A push that was under way at a restore was refused, and the next call raised `PushError`, by a race with `TableRestored`. It stopped pulls too.
  Such a refusal is now shown only once the map says that the table was dropped and not replaced. It does not set the exit code either,
  since the restore would have undone the push.
