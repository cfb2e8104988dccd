# 4047: A push of millions of empty sections unseats its leader

**Found by** a developer, who ran the suite at a load of about 180 on 32 cores.

**How it showed.** The test of a hostile push's memory got no answer in 90 s, in both such runs. Its nodes have one thread.

**Cause.** The push has four million sections. With a printout added, each try took about 0.5 s and was declined as `NotLeader`, 6 and 12 times in a row. That is an election timeout, so the leader probably reads the sections for that long without a heartbeat. No real client sends such a push.

**What was done.** The test is about memory, and now runs with the heavy tests, with the same limits. The node is not fixed. A bound on empty sections would only move the attack to sections of one ID, so the reading must yield between parts.

**Test.** `test_a_push_of_empty_sections_takes_no_replica_past_its_memory_limit_then_or_at_a_restart`. Its case with one thread failed among the heavy tests too, at a load of about 70. That case still checks the memory, with or without an answer. The answer is the subject of `test_a_push_of_empty_sections_is_answered_by_nodes_with_one_thread`, an expected failure.

**Fixed** by a bound on all sections, empty or not ([4841](../decisions/4841-what-the-server-enforces.md)). The test is no longer an expected failure.
