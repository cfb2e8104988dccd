# 3222: A CI that does not depend on luck

**Problem.** CI refused three of four submissions, each for one test that had just passed. The tester of unreliable tests found six causes.

| test | cause | fix |
|---|---|---|
| a copy that has lost its source | [`recover` refused an unchanged plan](../bugs/3221-recover-refused-an-unchanged-plan.md) | in the product |
| the same | strace was killed inside a read that it was failing, so the node got ENOSYS | The node is paused meanwhile. The other users of strace only delay calls, and so change none. |
| the least node that is full | one routing seed in 305 left a shard without IDs | It takes shards that have IDs. |
| any that pauses a process | the kernel sends SIGHUP to a stopped member of a process group that loses its shell | Nodes, and the workers and commands that tests pause, have groups of their own. |
| the status page of a thousand nodes | the page rewrote the title that held the measures | They are in an attribute. |
| a push of more IDs than a node can hold | the client took longer to encode the push than the rows lived | It is encoded first. |

**The kinds behind them.**

- *Random seeds.* Routing, NumPy's global generator and PyTorch's are now seeded from each test's name. Only printing the seeds would have kept the luck.
  Other seeds are for runs of their own, with `EMBEDPS_TEST_SEED`.
- *Starved processes.* Ray did not start, and a test passed its guard of 300 s, at a load of 200. Tests on real processes no longer run beside the compiler or the
  stories, and the heavy ones run last, a third as many at once.
- *Hidden causes.* A failure began with the test's source. It now begins with the exception and the command that replays it.

**Wrong guess.** We took the routing seed for the only cause in the test of the full node. Repeated 136 times beside other load, it failed twice for
that, and three times because a node reached its memory limit. **That bug is open.** A usual run peaks at 54 of 64 MiB, and the failed ones were copying hundreds of shards.
Pausing one node for 0.4 s in each 0.5 s raised all three to 59; one long pause or slow syncs did not. Unproved leads: a parcel's entries are bounded for each copy and not for the node
(`transfer/source.rs`), and so is what `keep_parcel` holds.

**The second reading** found the changed tests as strict, with two remarks. The test of too many IDs no longer shows that the real client's push reaches the node, and that its old form
was at fault is still only inferred. And the proxies that read requests now do the handshake themselves. It also found that two tests of expiry had been given an excuse for stalls, which
covered a slow node too. The excuses are gone, and those tests are marked heavy.

**Runs.** The test of the lost source passed 300 times of 300, on 300 seeds, at a load of 15 to 45 on 32 cores.

**The open bugs' cases** are in `tests/known_issues`. None is strict, since most need a race or a slow machine, and none has been run often enough to
show that it does not. Their controls do not run in CI, for the same reason.
