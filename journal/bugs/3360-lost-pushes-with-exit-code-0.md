# 3360: Lost pushes left the exit code at 0

**Found** by the tester of clients, in two ways. A `push_many` to two tables was refused because one had been restored, and the process ended in silence. And a signal's handler called `sys.exit(0)` during the last flush.

**Causes.** A refusal by a restore was excused, since the restore would have undone the push. That holds only if it has replaced all of the push's tables.
The last flush knew only Ctrl-C as an interruption.

**Fix.** A failure keeps its tables, and is excused only if all were restored. Any exception that ends the last flush has the unanswered pushes reported.

**The same mistake elsewhere.** A signal can also end the interpreter's wait for its threads. The last flush was then left to a new thread, for which nobody waited, and a snapshot under way was cut off unreported.
Now the main process flushes at once, and such a snapshot counts as failed. `sys.exit(256)` is corrected as 0 is.

**Left.** `os._exit` runs no handler, and a process pool ignores its workers' codes.

**Tests.** `tests/test_last_words.py`. There is no cost.
