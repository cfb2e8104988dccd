"""Bugs in what `recover` starts a group anew from."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest

REMAINS = "crates/admin/src/remains.rs"
JUDGEMENTS = "crates/admin/tests/judgements.rs"
PLANS = "tests/test_recover_plans.py"

BUGS = [
    Bug(
        "order-takes-any-source",
        "A node that has lost what the plan starts from carries the order out with whatever it has.",
        [Edit(f"{REPLICA}/node/orders.rs", "self.check_source(&order)", "@.or(Ok::<(), &str>(()))")],
        PythonTest(
            PLANS,
            "test_recover_does_not_go_on_with_a_node_that_has_lost_the_chosen_replica",
            r"assert \{0.0\} == \{3\}",
        ),
    ),
    Bug(
        "recover-passes-over-checkpoints",
        "A checkpoint counts only if no replica is left, however old that is.",
        [Edit(REMAINS, "other != node", "@ && false")],
        RustTest(
            JUDGEMENTS, "a_checkpoint_is_preferred_to_a_replica_whose_log_does_not_reach_it", "are given up"
        ),
    ),
    Bug(
        "damage-ends-a-checkpoint",
        "The rows behind a bad byte are dropped, though the plan has not said so.",
        [Edit(f"{GROUP}/founding.rs", "matches!(self.order.source, Source::DamagedRelic(_))", "@ || true")],
        PythonTest(
            PLANS, "test_a_damaged_checkpoint_is_used_only_once_the_plan_has_said_so", "is not refused"
        ),
    ),
    Bug(
        "stillborn-history-wins",
        "The checkpoint of a `recover` that nobody heard of outranks the history that went on without it.",
        [Edit(REMAINS, "&& !is_new", "&& (!is_new || true)")],
        RustTest(
            JUDGEMENTS,
            "a_history_outranks_the_one_that_it_replaces_only_once_it_may_have_saved_pushes",
            "left == right",
        ),
    ),
    Bug(
        "recover-takes-highest-version",
        "The catalog starts from a deposed leader's log, since that makes a map with a higher version.",
        [
            Edit(f"{GROUP}/founding.rs", "map.comes_from(&newest.claim())", "true"),
            Edit(f"{GROUP}/founding.rs", "!newest.comes_from(&it.claim())", "@ && false"),
        ],
        PythonTest(
            PLANS,
            "test_recover_of_the_catalog_prefers_a_committed_map_to_a_deposed_leaders_log",
            "AssertionError",
        ),
    ),
    Bug(
        "rival-tables-dropped",
        "Of two maps that contradict each other, only the tables of one are kept.",
        [Edit("crates/admin/src/rival_maps.rs", "others.iter().filter(is_rival)", "@.take(0)")],
        RustTest(
            JUDGEMENTS,
            "the_tables_of_contradicting_maps_are_all_kept_and_a_name_goes_with_the_rows",
            "a table is given up",
        ),
    ),
    Bug(
        "foreign-checkpoint-counts",
        "The checkpoints that a node has of another cluster pass for this one's.",
        [Edit("crates/admin/src/group.rs", "id == map.cluster", "@ || true")],
        PythonTest(PLANS, "test_recover_takes_no_checkpoint_of_another_cluster", "AssertionError"),
    ),
]
