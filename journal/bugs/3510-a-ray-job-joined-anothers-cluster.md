# 3510: A second Ray job's nodes joined the first one's cluster

**Found by** the tester of clients. Two jobs had the same port and secret. The second one's start failed, but the first had by then moved shards to its nodes. Its next start returned the first job's rows.

**Cause.** `--join` listed all planned addresses, whoever listened there. Fix 3104 had guarded only the driver's own calls.

**Fix.** Each actor claims its address, by a name in Linux's abstract namespace and a trial of the port. Only claimed addresses get a node, or appear in `--join` and `Cluster.address`. A trial alone would not do: two jobs that start together would both pass it, and so would one that starts while the other's node restarts. `start` also refuses a cluster with a node up on a Ray machine where this job has none.

One case remains. If a machine returns to Ray with its address and an empty disk, and another job starts a new node there on the same port, the first cluster takes that node in. That job's `start` then raises.

**Cost.** One more call to each actor every second.

**Test.** `tests/test_ray_neighbours.py`.
