# 5607: No alert fired for disks that were too small, and a critical one fired for a node that was cut off (O102, O103)

**Found by** the tester of defaults.

**How it showed.** All shards refused new rows for an hour with no alert. One node that was cut off raised "shards refuse all requests", while every shard served.

**Cause.** `status` and the metrics each had their own list of a node's troubles, and three were missing from the second. The critical rule took one node's view for its shards' state.

**Fix.** Both go by `Trouble::ALL`, and a test requires a rule for each. The critical rule is silent while every shard has a working leader, and `EmbedpsNodeCutOff` warns in its place.
Lost tables and crash loops have alerts too.

**Tests.** `each_trouble_has_an_alert`, and the stories in `deploy/prometheus/alerts_test.yml`.
