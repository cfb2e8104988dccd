# 0284: Two forced runs of `recover` at once halted a sound shard

**How it showed.** Their plans chose different nodes, and both began a history. With [280](0280-a-forced-history-that-nobody-heard-of.md) alone, each could instead have the other's source retire, and both failed.

**Cause.** Neither node knew of the other's order.

**Fix.** A forced roll call names its order. A node that has a forced order with a lower ID does not retire, and any other drops its own roll call. A node that answers so is never passed over as silent.
So one order is carried out, and the other is refused. Two nodes that cannot reach each other can still both begin.

**Test.** `of_two_forced_orders_on_two_nodes_at_once_only_one_is_carried_out`.

**Cost.** A forced order fails after 20 s if a voter answers but cannot sync. Stop that node then.
