# 4030: Ray was given a test's port

**Found by** CI.

**How it showed.** In a test of two jobs on Ray, the node on 127.0.0.4 could not have its port.

**Cause.** The test held that port on 127.0.0.1 alone, and the kernel hands out each address's ports apart. Ray's agents ask for free ports on the other loopback addresses. With 100 ports held on 127.0.0.1, 413 of 30,000 requests on 127.0.0.4 got one of them. That an agent had the port in CI is inferred.

**Fix.** The Ray tests hold their port on all addresses, and then none of those requests got one. Other reservations stay on loopback, since proxies listen on them.

**Test.** `test_a_spare_that_has_another_jobs_node_is_given_to_no_worker`.
