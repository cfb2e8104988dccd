# 4031: A test's HTTP port was free while its node was down

**Found by** a developer, who read the tests for shared resources.

**How it showed.** Only when staged: another process asked the kernel for ports before a node's restart, and the node ended with "Address already in use".

**Cause.** `open_http` held each port only until its node had started. Four tests kill such a node later, and then restart it or go on scraping its port. The kernel chooses among only about 7,000 ports for a socket with `SO_REUSEADDR`.

**Fix.** The cluster holds these ports until it is closed.

**Test.** `test_the_alert_fires_while_shards_have_two_replicas`, with up to 60,000 requests for a port before each start. It failed before the fix, and passes with it.
