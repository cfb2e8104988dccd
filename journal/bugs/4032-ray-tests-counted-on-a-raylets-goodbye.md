# 4032: Ray tests counted on a raylet's leaving within a second

**Found by** a developer, who read the tests for races.

**How it showed.** Only when staged: with each raylet killed before it could say that it leaves, six cases failed with "cannot find out which machines hold data".

**Cause.** Ray's `remove_node` sends SIGTERM, and SIGKILL one second later. If the raylet has not reported by then, Ray counts it as alive until its health checks fail. The tests called `start` at once, which rightly refuses while it cannot ask a living machine.

**Fix.** Before a `start`, tests remove machines with `retire`, which waits until Ray knows. Machines that are lost under a running cluster go as before.

**Test.** The six cases, among them `test_a_start_goes_where_the_data_is`, pass when staged in the same way.
