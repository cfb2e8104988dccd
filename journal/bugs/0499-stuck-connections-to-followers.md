# 0499: A push found no new leader if its connections to the followers carried nothing

**How it showed.** A client's connections got stuck, and the leader was killed. Its push got no answer in 50 s.

**Cause.** Only an unanswered probe made a connection count as silent. Followers are asked who leads without being doubted.

**Fix.** Any such question counts, until the node is heard from.

**Cost.** None.

**Test.** `test_a_worker_finds_a_new_leader_though_its_connections_to_the_followers_carry_nothing`.

**Attacked.** By reading, and by running its test. Nothing was found.
