# 3545: The simulator took an unchecked replica in memory for a sound one

**Found by** the simulator, with seed 3687.

**How it showed.** In memory mode a shard never healed. One replica was lost, and another waited for its answer.

**Cause.** n0 moved to another machine while the catalog was out. It recovered, but only one voter could vouch for it, so its disk stayed unproven ([3339](3339-removed-nodes-passed-over-the-catalog.md)).
Then n3 crashed, which lost its replica, and n0 stopped in order. At its start n0 again needed an answer from every voter.
The fault model's second rule forbids a loss beside an unproven disk. It read that from the disk's record, which a replica in memory writes only when it stops.

**Fix.** In memory mode the fault model asks the running replica. It now refuses the loss for as long as it already did with disk durability. No check of a run's outcome has changed.

**Test.** `no_voter_may_be_lost_until_the_rebooted_ones_are_checked`, in both modes. It also demands that the loss is admitted once the catalog has answered.

**Since.** That left the product unchanged, and eased the fault model. [3600](3600-an-unchecked-replica-recovered-twice.md) has mended the product, and reversed that test.

Seed 170 of `--alterations` failed likewise. It was studied independently, with the same cause and fix.
