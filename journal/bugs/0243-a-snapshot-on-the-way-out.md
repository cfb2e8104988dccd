# 0243: A snapshot in an `atexit` handler was not waited for

**How it showed.** A process took its last snapshot in an `atexit` handler, and exited without the files. Later it also warned, wrongly, that pushes may be lost.

**Cause.** The interpreter waits for threads before it runs those handlers, so nobody waited for the snapshot's. That thread also put off the closing of the client until modules could no longer be imported.

**Fix.** Once the process is ending, the call itself waits for the files.

**Test.** `test_a_process_finishes_a_snapshot_that_it_takes_on_its_way_out`. It used to take any message for a warning of the missing snapshot, and now requires the snapshot and no message.

**Cost.** None.

**Attacked.** A second reader went through the ways in which a process, a worker or a thread can end, and found no gap. That was by reading, and by running the test.
