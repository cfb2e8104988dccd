"""Bugs in whom a connection reaches, and in which nodes make a cluster."""

from planted.bug import Bug, Edit, PythonTest, RustTest, story

LOBBY = "crates/replica/src/node/lobby.rs"
# The referee may see it first, since both clusters have a shard 0.
TWO_CLUSTERS = "have made two clusters|a term has two leaders"

BUGS = [
    Bug(
        "any-node-will-do",
        "A connection to a member is kept though it has reached another node.",
        [Edit("crates/net/src/identity.rs", "reached.name != *address", "@ && false")],
        RustTest(
            "crates/net/tests/messages.rs",
            "a_member_must_be_the_one_that_is_meant_and_a_seed_may_be_anybody",
            "another node is accepted",
        ),
    ),
    Bug(
        "init-without-pledges",
        "A host makes a cluster of the nodes that it hears, without waiting for them to agree.",
        [Edit(LOBBY, "if nodes.is_empty()", "@ || true")],
        story("seeds", "two_hosts_that_share_nodes_make_one_cluster", TWO_CLUSTERS),
    ),
    Bug(
        "pledged-twice",
        "A node pledges itself to every host that asks.",
        [Edit(LOBBY, "if self.pledge.is_none() &&", "if self.pledged_to(from).is_none() &&")],
        story("seeds", "two_hosts_that_share_nodes_make_one_cluster", TWO_CLUSTERS),
    ),
    Bug(
        "init-without-the-seeds",
        "Each side of a partition makes a cluster of its own.",
        [Edit("crates/replica/src/node/seeds.rs", "<= self.nodes.len()", "@ || true")],
        story("seeds", "a_split_network_makes_no_cluster_without_a_majority_of_the_seeds", TWO_CLUSTERS),
    ),
    Bug(
        "pledge-in-memory",
        "A node forgets its pledge when it restarts.",
        [Edit("crates/replica/src/node/mod.rs", "found.pledge", "None")],
        story("seeds", "no_restart_during_init_makes_a_second_cluster", TWO_CLUSTERS),
    ),
    Bug(
        "silent-addresses-ignored",
        "A service's name counts as present if any of its addresses answers.",
        [Edit("crates/replica/src/node/seeds.rs", "if are_most", "@ || true")],
        story("seeds", "two_halves_of_a_service_make_at_most_one_cluster", TWO_CLUSTERS),
    ),
    Bug(
        "init-at-once",
        "A seed that has returned empty takes part in `init` before its cluster can find it.",
        [Edit(LOBBY, "cx.now < self.listens_until", "@ && false")],
        story("seeds", "a_sole_seed_that_returns_empty_listens_for_its_cluster_before_init", TWO_CLUSTERS),
    ),
    Bug(
        "drained-node-called-back",
        "An empty node joins any cluster that still lists it.",
        [Edit("crates/replica/src/node/maps.rs", "|| !is_empty(map, node)", "@ || true")],
        story("former", "a_drained_node_with_an_empty_disk_is_not_called_back", "it is called back"),
    ),
    Bug(
        "old-map-calls-back",
        "An empty node joins any cluster whose map counts on it, however old that is.",
        [Edit(LOBBY, "if is_founder", "@ || true")],
        story(
            "former",
            "a_drained_node_with_an_empty_disk_is_not_called_back_by_an_old_map",
            "it is called back",
        ),
    ),
    Bug(
        "pause-passes-for-a-reign",
        "An empty node goes by its own clock for how long the one that calls it has led.",
        [
            Edit(
                LOBBY,
                "self.leader.take_if(|(leader, since)|",
                "let ticks = ticks.min(0) + cx.now.as_nanos() / cx.limits.tick.as_nanos() as u64; @",
            )
        ],
        story(
            "calls",
            "two_calls_of_a_deposed_leader_with_a_pause_between_them_call_nobody_back",
            "it is called back",
        ),
    ),
    Bug(
        "init-though-called",
        "An empty node takes part in `init` though it is shown a map that counts on it.",
        [Edit(LOBBY, "cx.now < self.called_until", "@ && false")],
        story(
            "former",
            "an_empty_node_that_a_map_counts_on_makes_no_cluster_and_joins_on_the_leaders_word",
            "it has made a second cluster|a term has two leaders|a stale replica takes itself for fresh",
        ),
    ),
    Bug(
        "hold-ends-between-calls",
        "A node that a large cluster counts on takes part in `init` between two calls.",
        [Edit(LOBBY, "cx.down_after(map.nodes.len())", "@ / 100")],
        story(
            "calls",
            "init_does_not_slip_between_the_calls_of_a_large_cluster",
            "it has made a second cluster|a stale replica takes itself for fresh",
        ),
    ),
    Bug(
        "drain-ends-early",
        "A drain ends though a node that answers still has a map with a replica there.",
        [Edit("crates/admin/src/catalog.rs", "if behind.is_empty()", "@ || true")],
        RustTest(
            "crates/admin/tests/drain.rs",
            "a_drain_waits_for_a_node_that_answers_with_an_old_map",
            "it has ended while a map had a replica there",
        ),
    ),
    Bug(
        "any-cluster-will-do",
        "A connection to a member is kept though it has reached its namesake in another cluster.",
        [Edit("crates/net/src/identity.rs", "if ours != theirs", "@ && false")],
        RustTest(
            "crates/net/tests/messages.rs",
            "a_member_must_be_the_one_that_is_meant_and_a_seed_may_be_anybody",
            "another cluster is accepted",
        ),
    ),
    Bug(
        "two-clusters-pass",
        "Of addresses that lead to two clusters, a client takes the one that answers first.",
        [Edit("crates/net/src/identity.rs", "if *theirs != ours", "@ && false")],
        PythonTest("tests/operations/test_names.py", "test_addresses_of_two_clusters_are_an_error", "0 != 0"),
    ),
]
