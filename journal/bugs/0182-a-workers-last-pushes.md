# 0182: A `multiprocessing` worker lost its last pushes

**How it showed.** A worker pushed three times and ended with code 0. None was applied, and nothing was printed. It took
`forkserver` and a client at the top of the script, or a thread that outlived the worker's function.

**Cause.** Each client had a finalizer of `multiprocessing`. A worker clears those when it begins, after it has imported the
script, and runs them before it waits for its threads.

**Fix.** `_ending.py` keeps the open clients itself, and has one finalizer, which is armed again when a worker begins. If other
threads still run then, or a client is made later, a thread of the package's waits for them and closes. Waiting in the finalizer
would hang, because the threads of a pool are told to end only afterwards.

**Tests.** `test_a_client_left_open_is_flushed_when_a_multiprocessing_worker_ends`, `test_a_worker_says_what_it_could_not_save`,
on Python 3.11. Planted: `worker-forgets-client`.

**Cost.** Nothing.

**Attacked.** Pools, executors, a worker that raises and a child of a daemon thread all saved their pushes. The last was taken to be
ending while it ran: [262](0262-a-worker-that-seemed-to-be-ending.md).
