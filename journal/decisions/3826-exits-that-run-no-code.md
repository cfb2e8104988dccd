# 3826: Exits that run no code

> **Superseded** by [4381](4381-an-ordinary-end-loses-no-push.md). `os._exit(0)` now flushes, and a push in a daemonic process waits until it is saved.

**Problem.** A process whose push was refused, and which never flushed, can end with code 0. No confirmed push is lost, but nobody is told. Three ways were reproduced:

| ending | printed | the job's exit code |
|---|---|---|
| `os._exit(0)` | nothing | 0 |
| a task of a `ProcessPoolExecutor` | the warning | 0, since the pool ignores its worker's |
| a task in `with multiprocessing.Pool()` | nothing, since the block ends its workers by SIGTERM | 0 |

**Options,** none of which was built.

| option | why it is no fix |
|---|---|
| An exit handler | `_exit` is the system call itself. Neither it nor a fatal signal runs any. |
| Replace `os._exit` in every process | It would catch only calls through that attribute, and not `from os import _exit` or C. Watchdogs rely on it never to wait, so it could not learn the fate of a push under way. |
| Set the code when the answer comes | The answer may come after the process has gone. |
| Handle SIGTERM | The handler is the program's, and a pool would ignore the code anyway. |
| Have a worker tell its parent | The parent need not have imported the package. |
| Have `push` wait for its answer | That is `flush`, and `push` promises not to wait. |

**Choice.** While `push` returns before its answer, a process can end without one, so no complete fix is possible. Only a flush or a handle confirms a push.
The docs ask for a flush at the end of each task, and before `os._exit`.
