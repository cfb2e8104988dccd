# 3003: A node that died while it was drained was never given up

**Found by** the tester of the operator's tools.

**How it showed.** It stayed a voter where nothing could replace it, so a reboot elsewhere stopped its shards long afterwards.

**Cause.** "Drained" and "given up" were two values of one field.

**Fix.** They are independent now (`NodeInfo::is_given_up` and `with_state`). A draining node has no use for the flag `stalled`, so there it means given up.
A new variant would be plainer, but would not help a cluster at level 1.

**Cost.** None in formats. A drain that is undone ends a node's quarantine.

**Test.** `a_node_that_dies_while_it_is_drained_is_given_up_and_stays_drained`.
