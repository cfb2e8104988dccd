# 0486: `status` called an idle cluster healthy that could spare no node

**How it showed.** With no pushes coming, a follower's disk hung, or two followers could not reach each other. `status --check` passed, and stopping the leader stopped the shard.

**Cause.** An idle node wrote nothing, and `status` ignored whom each voter hears.

**Fix.** A node that has synced nothing for 2 s syncs a block of zeros just past the end of its log, which does not grow by that. A hung disk then shows as it does under load. A group is healthy only if all its voters hear each other, and `status` names two that do not.

**Cost.** One write of 4 KiB every 2 s on an idle node. A link that loses only large packets still shows only under load.

**Test.** `test_while_status_says_healthy_any_one_node_may_be_stopped`.

**Attacked.** The probe was read, and writes over nothing. A link between two followers that loses large packets is missed under load too: `while_status_says_healthy_the_followers_can_pass_entries_to_each_other` is expected to fail. Mending it takes large probes on every lane.

**Since.** That is mended in [801](0801-status-missed-lost-large-packets.md).
