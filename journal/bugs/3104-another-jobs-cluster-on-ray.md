# 3104: `embedps.ray.start` returned another job's cluster

**Found by** the tester of clients. Two jobs had their own folders and the same port, and Python took 3 s to start. The second job read the first one's rows.

**Cause.** `start` gave its nodes one second to fail, and then believed whatever answered at their addresses.

**Fix.** It speaks only to addresses where Linux says that the actor's own process listens, both to resume and to create. The cluster's ID would not have done: a new node has none, and a copied folder has the same.

**Cost.** One more call to each actor during `start`.

**Test.** `test_a_job_whose_port_is_taken_does_not_get_the_other_jobs_cluster`.
