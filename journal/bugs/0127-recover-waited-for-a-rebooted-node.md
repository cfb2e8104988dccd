# 0127: `recover` waited out its timeout if the chosen node rebooted

**How it showed.** The order had been carried out, and the command said nothing for ten minutes.

**Cause.** The node answered only once its replica was fresh, which a sole voter cannot be after a reboot.

**Fix.** The node says that the order is done. The command then watches each group, and fails with the next step if one has needed `recover` again for 5 s, or if a chosen node has not answered for 20 s. It gives nodes up only while the catalog works.

**Test.** `test_recover_ends_if_its_chosen_node_reboots`, `test_recover_ends_if_its_chosen_node_stays_away`.

**Cost.** A chosen node that takes over 20 s to come back needs another run.
