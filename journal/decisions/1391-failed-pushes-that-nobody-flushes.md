# 1391: Failed pushes that nobody flushes

> **Partly superseded** by [4381](4381-an-ordinary-end-loses-no-push.md). `os._exit(0)` now flushes in every process that has connected.

**Problem.** A NumPy loop that kept no handles learnt of refused pushes only at `flush`, perhaps hours later. If it never closed its
client, it printed a warning and exited with 0. So did a script whose snapshot failed unawaited.

## The next call

A thread's next pull or push raises for its failed pushes, before it sends anything.

| question | choice | why |
|---|---|---|
| Once, or until a flush? | Once | A loop that handles the error must be able to go on, and to delete rows. |
| After a look at the handle? | No | That program has been told. `done()` is no look. |
| Does `flush` say it again? | Yes | Its return means that every push since the last one is saved, and offsets are recorded on that. |
| Other threads? | No | They could not repeat the push. Once the maker is gone, whoever comes first is told. |
| `resume`, `table`, `drop_table`, `restore`? | No | They are the cures. |
| `pull_available`, `push_available`? | Only for a refusal by a shard that serves | Their caller has accepted what outages cost, but not a full cluster. |
| The package's own threads? | No | The push or prefetch that they carry would be lost to the error. |

## The exit code

| option | verdict |
|---|---|
| `sys.exit` in an `atexit` handler | Python ignores it. |
| `os._exit(1)` there | It skips later handlers, and loses buffered files. |
| `Py_AtExit`, or C's `atexit` | They run late enough, but are not given the code, and would turn a 3 into a 1. |
| **glibc's `on_exit`, which calls `exit` again** | Chosen. It sees the code, and glibc goes on with the other handlers. It needs glibc, as the wheel does. |

A forked `multiprocessing` child leaves by `os._exit`, with a code that it chose before waiting for its threads. A finalizer that raises
`SystemExit` would come too early for their pushes. So a process that has had such a failure, and no other, wraps `os._exit`.

Python only prints what an exit handler raises, so a `close` or `flush` that fails there counts too.
A failure that the program has seen does not count. Nor does one in a `with` block that an `embedps.Error` has ended: a job that
catches that, connects again and resumes has lost nothing.
