# 0605: No alert fired for pods that were gone

**How it showed.** Under `promtool`, nothing fired after 20 minutes without one pod, or without all three.

**Cause.** The alerts knew of a missing node only by `up == 0`. A pod that is gone is no target, and has no `up`.

**Fix.** `EmbedpsReplicasMissing` fires if replicas miss a voter, or if all nodes together have fewer than `embedps_cluster_replicas`, which is new. `EmbedpsNoNodeAnswers` and
`EmbedpsFollowerDown` also fire for a job that had nodes or followers within a day, and has none.

**Cost.** Those two fire for a day after a cluster or a follower was removed on purpose.

**Test.** `test_an_alert_fires_for_pods_that_are_gone`, and the last story of `alerts_test.yml`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
