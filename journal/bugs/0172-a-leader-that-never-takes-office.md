# 0172: A new leader whose entries did not get through stayed

**How it showed.** One node's large packets were lost, and it won an election with a large entry that only it had. It never took office, and `status` said "healthy".

**Cause.** A leader's delay counts only the clients' requests in its log, and it admits none before its first entry is committed.

**Fix.** The rule of [170](../decisions/0170-a-leader-with-a-full-log.md). Every entry that is not applied is work, and so is not being in office. Having stepped down, it does not stand, so its longer log cannot win again.

**Tests.** `test_a_new_leader_whose_entries_do_not_get_through_gives_way`, and the story `a_node_that_is_stuck_whenever_it_leads_gets_the_lead_ever_more_rarely`.

**Cost.** That of 170.
