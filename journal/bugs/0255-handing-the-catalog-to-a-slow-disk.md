# 0255: The catalog was handed again and again to a node that could not win

**How it showed.** In the runs of [250](../decisions/0250-a-minority-that-keeps-its-faults.md), the node that the catalog prefers as its leader needed 0.4 s for a sync. The catalog went through 31 terms in 50 s.

**Cause.** For the catalog that does not count as slow, so the lead was handed over. The heir asked for votes after its sync, when the handover had lapsed and the leader had appended more. It lost, and deposed the leader.

**Fix.** A replica of the catalog does not want the lead while its syncs take half an election timeout.

**Test.** The story `the_catalog_is_not_handed_again_and_again_to_a_node_whose_votes_come_too_late`.

**Cost.** With such disks the catalog's lead stays where it is, unless that node stops or is drained.
