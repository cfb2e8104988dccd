# 0280: A forced `recover` that nobody had heard of undid all later pushes

**How it showed.** The chosen node of `recover --force` hung or crashed just as it began the new history, and the command failed. The other two went on saving pushes.
When the node returned, however much later, they gave way to it. An order that had waited in the socket of a paused node did the same.

**Cause.** A forced order asked nobody. The old history ended only when its replicas heard of the new one.

**Fix.** A forced order has a roll call too (`node/roll_call.rs`). The voters that are not given up retire, sync that, and only then does the new history begin. One that is silent for 2 s is passed
over, unless such voters are a majority. Then the order is refused after 20 s. Nobody retires until the order has been repeated after a first answer, so one whose command has ended does nothing.

Halting the shard first would lose no push at all, but workers would get errors where they now wait.

**Tests.** `test_pushes_outlive_a_forced_recover_whose_node_falls_silent_as_it_begins`, `a_forced_order_that_nobody_repeats_changes_nothing`.

**Cost.** A forced run takes about 0.3 s longer. If it is interrupted in that time, the shard waits for another `recover`. The roll call has changed on the wire.

**Attacked.** In 160 simulated runs, a forced order for a shard or the catalog was broken off after two to five requests, in both durabilities, with crashes and power cuts. One plain `recover` always sufficed, and lost nothing.
A voter that is given up for a failed read did not retire: see [360](../decisions/0360-every-recover-retires-first.md).
