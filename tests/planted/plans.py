"""Bugs in what `recover` starts a group anew from."""

from planted.bug import REPLICA, Bug, Edit, PythonTest, RustTest, story

REMAINS = "crates/admin/src/remains.rs"
JUDGEMENTS = "crates/admin/tests/judgements.rs"
PLANS = "tests/recovery/test_recover_plans.py"

BUGS = [
    Bug(
        "order-takes-any-source",
        "A node that has lost what the plan starts from carries the order out with whatever it has.",
        [Edit(f"{REPLICA}/node/orders.rs", "self.check_source(&order)", "@.or(Ok::<(), &str>(()))")],
        story(
            "orders",
            "a_node_that_lacks_the_source_of_its_order_refuses_it_even_if_it_is_forced",
            "goes on with less",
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
        [
            Edit(
                f"{REPLICA}/trust/takeover.rs",
                "matches!(self.order.source, Source::DamagedRelic(_))",
                "@ || true",
            )
        ],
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
            Edit(f"{REPLICA}/trust/takeover.rs", "map.comes_from(&newest.claim())", "true"),
            Edit(f"{REPLICA}/trust/takeover.rs", "!newest.comes_from(&it.claim())", "@ && false"),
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
    Bug(
        "forced-order-stops-nobody",
        "A forced history begins while the old one still saves pushes, and undoes them once it is heard of.",
        [Edit(f"{REPLICA}/node/roll_call.rs", "self.is_forced && may_save", "@ && false")],
        PythonTest(
            PLANS,
            "test_pushes_outlive_a_forced_recover_whose_node_falls_silent_as_it_begins",
            r"assert \{0.0\} == \{1\}",
        ),
    ),
    Bug(
        "living-majority-passed-over",
        "A history begins beside a majority that is only cut off from its node, and undoes what they save.",
        [Edit(f"{REPLICA}/node/roll_call.rs", "self.living.contains(*node)", "@ && false")],
        story(
            "unreadable",
            "no_history_begins_beside_a_majority_that_only_the_operator_reaches",
            "it begins beside a majority",
        ),
    ),
    Bug(
        "late-order-stops-the-group",
        "A forced order that has waited in a socket stops a shard, though its command has long ended.",
        [Edit(f"{REPLICA}/node/roll_call.rs", "self.is_ending && self.is_answered", "@ || true")],
        story("orders", "a_forced_order_that_nobody_repeats_changes_nothing", "nobody stands behind"),
    ),
    Bug(
        "checkpoint-spans-a-return",
        "A checkpoint goes on though a table comes back, whose rows are then passed over when it is loaded.",
        [Edit(f"{REPLICA}/machine/apply.rs", "new.id.0 <= known.version", "@ && false")],
        story(
            "orders",
            "a_table_that_comes_back_during_a_checkpoint_keeps_its_rows_over_a_restart",
            "row is lost",
        ),
    ),
    Bug(
        "restored-table-staged-again",
        "`recover` leaves a table staged, and so to be dropped, that the shards know to be restored.",
        [
            Edit(
                f"{REPLICA}/machine/state.rs",
                "map.tables.get(table.id) != Some(*table)",
                "map.tables.get(table.id).is_none()",
            )
        ],
        story(
            "tables", "recover_keeps_a_restored_table_that_the_catalog_takes_for_staged", "is staged again"
        ),
    ),
    Bug(
        "recovered-rate-goes-back",
        "`recover` has the shards go back to a learning rate that has been changed since.",
        [Edit("crates/table/src/merge.rs", "{ self.clone() } else", "{ rival.clone() } else")],
        story("tables", "recover_keeps_a_learning_rate_that_only_the_shards_know", "the rate has gone back"),
    ),
    Bug(
        "remnant-keeps-the-name",
        "`recover` gives a restored table's name to the old one, which some shards have dropped.",
        [Edit("crates/admin/src/rival_maps.rs", "rows(shard, other) == 0", "@ || true")],
        story(
            "tables",
            "a_restored_table_does_not_lose_its_name_to_what_is_left_of_the_old_one",
            "a part of the old table",
        ),
    ),
    Bug(
        "stray-tables-dropped",
        "`recover` has sound shards drop a table, because no node has the map that it came from any more.",
        [Edit("crates/admin/src/rival_maps.rs", "!map.succeeds(claim)", "@ && false")],
        story(
            "tables",
            "a_shard_drops_no_table_for_a_map_that_has_forgotten_where_it_went_another_way",
            "recover has dropped a table",
        ),
    ),
    Bug(
        "half-loaded-shard-opens",
        "`recover --from` begins a shard whose rows have not all arrived.",
        [Edit(f"{REPLICA}/node/orders.rs", "replica.is_filled()", "(@ || true)")],
        story(
            "split_recovery",
            "a_child_that_goes_back_to_its_fill_stays_closed_until_a_snapshot_is_given",
            "before its last rows",
        ),
    ),
    Bug(
        "parcel-of-a-snapshot-skipped",
        "A node takes a parcel of a snapshot's rows though it has missed the one before.",
        [
            Edit(
                f"{REPLICA}/transfer/filling.rs",
                "fill.number != self.next_number",
                "fill.number < self.next_number",
            )
        ],
        RustTest(f"{REPLICA}/transfer/filling.rs", "parcels_count_once_and_in_order", "left == right"),
    ),
    Bug(
        "loaded-shard-lacks-writers",
        "`recover --from` brings back the rows, and not the writers' positions.",
        [Edit("crates/admin/src/refill.rs", "rewound.stop(&mut writers);", "@ writers.clear();")],
        PythonTest(
            "tests/recovery/test_recover_from_snapshot.py",
            "test_a_writer_that_replays_makes_the_loaded_shard_exact",
            "assert 0 == 3",
        ),
    ),
]
