# 3624: `EmbedpsReplicasMissing` was silent in a stuck rebuild

**Found by** the tester of the operator's tools.

**How it showed.** A node returned empty with too little memory. Shards stayed at two voters, and the alert did not fire.

**Cause.** The rule compared sums over the cluster, in which learners counted.

**Fix.** `embedps_replicas_short_of_voters` counts the voters of groups that have too few, and those that copy their rows anew. The alert fires on it too.

**Cost.** One more series. Operators must load the new rules.

**Test.** `test_the_alert_fires_while_shards_have_two_replicas`.
