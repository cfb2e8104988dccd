# 5613: In a crowd, a push stayed at a second leader that hung

**Found by** the second tester of the core.

**How it showed.** Among 1,500 clients, two of five replicas were paused one after the other. Pushes waited 28 to 40 s at a healthy shard, and rows with a lifetime of 8 s expired meanwhile.

**Cause.** A waiting push leaves a question with a follower, which answers when there is a new leader. It asked once for each wait, so after the first answer nobody told it of the next election. A crowd's probes are far too rare to make up for that.

**Fix.** A new leader begins the questions anew, half a second after the client has heard of it.

**Cost.** After a failover, a push that still waits then costs one more question.

**Test.** `the_heir_to_a_second_leader_that_hangs_is_found_at_once`.
