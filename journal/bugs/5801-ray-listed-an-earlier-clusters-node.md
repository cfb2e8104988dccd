# 5801: On Ray, a machine with an earlier cluster's folder was given to the workers

**Found by** the second tester of the clients.

**How it showed.** A machine came back into Ray with the folder of an earlier cluster. `connect(cluster.address)` then failed, or, while the job's own node was paused, read the earlier job's rows.

**Cause.** The launcher took a folder of the right name for its own, and listed an address as soon as its port was claimed. It never knew its cluster's ID.

**Fix.** The launcher notes the ID. A node that it places later, spares too, is in neither `address` nor `--join` until it has answered with that ID or with none. One of another cluster is stopped, and its machine is left out. A start without `create` refuses holders of two clusters. The node has to run for a moment to be asked, because a folder's `identity` does not name the cluster, and a marker of the launcher's would be missing from older folders.

**Test.** `test_a_machine_that_returns_with_an_earlier_clusters_folder_is_given_to_no_worker` in `tests/integrations/test_ray_neighbours.py`.
