# 4382: Each pytest worker gets a sandbox

**Problem.** CI refused six of nine submissions, each for another test on real processes. Over 1,339 test functions that is one failure in about 1,200 runs of a test, which twenty repeats cannot find.
A review counted what the tests shared. Only 73 asked for a private network. All clusters synced to one file system, and nodes react to 75 ms of delay. And 24 jobs ran on the same 32 cores, by whose load nodes move leaders.

**Choice.** With `--sandbox`, xdist starts each worker under `taskset` and `unshare`, with its own network, mounts, process IDs, home folder, `/dev/shm` and `/tmp`. There are 16 workers with two cores each, and six for the heavy tests.

| `/tmp` on | verdict |
|---|---|
| the shared disk | One test's syncs and free space are another's. |
| a tmpfs | It was the review's proposal. Its pages count against a node's memory cgroup, and it is not the kind of file system that users run on. Not tried. |
| ext4 in a sparse image, without barriers | Chosen. Its size is fixed, direct IO works, and a sync ends in the page cache. No check is lost, since a test's power cut only kills a process and erases its mark. |

**What failed.**

- A sandbox has no network, so the Makefile fetches Go's modules and MovieLens first, and the test of the wheel runs outside.
- A test named its cgroup after its process ID, which is no longer unique.
- An `isolated` test starts a pytest of its own, which deletes the folders of all but the last three runs. It could not see the outer run's lock, and deleted the worker's folder: 68 tests failed in their setup.
- Beside a load of 150, two cores were too few for the crowds of 3,000 workers and for `test_memory_runs_out`. They are now `heavy`, with the same assertions.
- `test_a_node_with_more_replicas_than_descriptors_does_not_exit` failed once on an incremental build, and had not ended after a minute in three more runs. That build is slower. With 1,025 replicas the driver's thread is saturated, and elections repeat.
  On the build of `make test` it passed in 39 and 46 s, and on a release build of 41a38813 in 41 s, of the 120 that it has. So it still depends on the machine's speed.

**Planted bugs.** The 317 patched 153 files by exact text, and CI never applied them. 61 were kept, a few for each promise and invariant, and a test checks that each still applies. The others are in the history, at 41a38813.

**The layout.** The 229 test files moved into 17 folders by subject. They still import each other by bare names, so no test changed with the move.
