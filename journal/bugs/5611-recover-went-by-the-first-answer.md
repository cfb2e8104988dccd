# 5611: `recover` went by whichever address answered first, and restarted a serving shard from a stale node

**Found by** the second tester of the operator's tools.

**How it showed.** A seed was dead while the cluster moved to new machines, and returned after the catalog had lost its majority. If it answered first, `recover` knew only the old nodes, and began a second cluster from old rows.

**Cause.** A survey took the first map that came, and looked for a newer one only among that map's nodes. It compared the other addresses only by their cluster's ID.

**Fix.** The first round of a survey also asks each given address that the map lacks. `status`, `verify` and `purge` follow any newer map that they find so, and `recover` hears all of them.

**Test.** `test_a_stale_node_that_answers_first_hides_no_other`.
