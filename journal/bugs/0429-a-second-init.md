# 0429: A second `init` made a second cluster

**How it showed.** A sole seed returned empty, and `init` came before its cluster had found it. And behind one service's name, each half of six nodes made a cluster.

**Cause.** A seed took part in `init` from its first moment. A name counted as present if any of its addresses answered.

**Fix.** A node that is or may be a seed neither pledges itself nor founds anything for 2 s after its start, or after a cluster has announced itself to it. A name counts only if most of its addresses answer, so two majorities share a node.
IPv4 and IPv6 are counted apart, and only if one of the kind answers. A node's own name stands for that node alone.

**Cost.** A new cluster, `embedps up` and every test that starts one take up to 2 s longer. `init` waits while half of a service's addresses are silent.

**Test.** `test_init_right_after_a_sole_seed_has_returned_empty_makes_no_second_cluster`, `test_two_inits_behind_one_service_name_make_one_cluster`, and a story for each.

**Attacked.** By reading, and by rerunning its tests. Nothing was found in `init`. The changed runs showed [434](0434-a-tail-that-was-evicted-between-tries.md) and [437](0437-the-quick-follower-was-served-last.md).

## Open: empty seeds that the cluster cannot reach

1. Three new machines start, with the first as their seed, and `init` runs.
2. That seed belonged to a cluster, and has lost its disk. It starts beside two new machines, no packet of the cluster reaches it, and `init` runs.

The three have the same empty disks and hear the same. The first `init` must succeed, so the second does. It is the same if a name leads two groups to different addresses: each sees a first start.
`a_sole_seed_that_returns_empty_and_cut_off_makes_no_second_cluster` is expected to fail.

The changed runs also showed that the attack by `requests` reached a restored table only by luck. One input in 32 now starts from one.
