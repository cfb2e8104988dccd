"""Data that is deleted though it may be the last copy."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, story

MAPS = f"{REPLICA}/node/maps.rs"
TESTS = "tests/old_disks/test_deleting.py"
UNREADABLE = "tests/old_disks/test_unreadable.py"

BUGS = [
    Bug(
        "giving-up-erases-the-log",
        "A replica whose checkpoint could not be read erases its log.",
        [
            Edit(
                f"{GROUP}/members.rs",
                "cx.log(LogOp::Park { shard: self.shard });",
                "cx.given_up.clear_record(&mut cx.out, &mut cx.disk, self.shard);",
            )
        ],
        PythonTest(
            TESTS,
            "test_a_read_that_fails_once_at_a_start_deletes_no_log",
            "no node that answers has the rows",
        ),
    ),
    Bug(
        "invitation-erases-the-log",
        "A copy erases the log of a replica that was given up as soon as it begins.",
        [
            Edit(
                f"{REPLICA}/storage/mod.rs",
                "!is_copy && (has_forerunner || self.durable)",
                "has_forerunner || (@)",
            )
        ],
        PythonTest(
            TESTS,
            "test_an_unreadable_log_is_kept_until_the_copy_that_replaces_it_is_whole",
            "no node that answers has the rows",
        ),
    ),
    Bug(
        "log-erased-before-the-checkpoint",
        "After `recover`, a copy erases an unreadable log while its own rows are only in memory.",
        [Edit(f"{GROUP}/catching_up.rs", "self.meta.members.voters.len() < cx.majority()", "@ && false")],
        story(
            "unreadable", "a_copy_erases_an_unreadable_log_only_after_its_own_checkpoint", "one disk holds"
        ),
    ),
    Bug(
        "first-copy-of-five-erases-unread",
        "Of five replicas, the first copy after `recover` erases what could not be read.",
        [Edit(f"{REPLICA}/transfer/fetching.rs", "given_up.has_failed_read(view.shard())", "@ && false")],
        PythonTest(UNREADABLE, "test_of_five_an_unreadable_log_outlives_the_first_copy", "pushes are lost"),
    ),
    Bug(
        "begins-over-unread-rows",
        "`recover` starts a shard anew on the node that cannot read it, and so erases it.",
        [Edit(f"{REPLICA}/node/orders.rs", "self.would_erase_unread(&order)", "@ && false")],
        PythonTest(
            UNREADABLE,
            "test_only_force_starts_a_shard_anew_over_what_its_node_cannot_read",
            "pushes are lost",
        ),
    ),
    Bug(
        "parked-entries-unchecked",
        "A restart does not notice that a file with parked entries is missing.",
        [Edit("crates/store/src/log/restart.rs", "fingerprint(&locations) != parked.checksum", "@ && false")],
        RustTest(
            "crates/store/src/tests/parking.rs", "the_loss_of_any_parked_file_is_damage", "goes unnoticed"
        ),
    ),
    Bug(
        "joins-without-reading",
        "A node that has lost its log joins a cluster, though it cannot read whose checkpoints it has.",
        [Edit(MAPS, "is_first && self.may_belong_elsewhere()", "@ && false")],
        PythonTest(
            UNREADABLE,
            "test_a_node_that_cannot_read_whose_checkpoints_it_has_joins_no_cluster",
            "another cluster",
        ),
    ),
    Bug(
        "catalog-before-unseen-shards",
        "`recover` starts the catalog anew before a shard that serves out of sight has refused.",
        [Edit("crates/admin/src/orders.rs", "!given_up.is_empty() && !forced", "@ && false")],
        PythonTest(
            "tests/recovery/test_recover.py",
            "test_a_refused_recover_drops_no_table_that_only_unseen_nodes_know",
            "starting the catalog anew",
        ),
    ),
    Bug(
        "moves-without-a-checkpoint",
        "In memory mode a replica is promoted with nothing on its disk.",
        [Edit(f"{REPLICA}/transfer/drafting.rs", "view.meta.members.is_voter(view.meta.id)", "@ || true")],
        RustTest(
            f"{REPLICA}/transfer/tests.rs",
            "in_memory_mode_a_learner_needs_a_checkpoint_and_a_voter_does_not",
            "nothing on its disk",
        ),
    ),
    Bug(
        "init-over-checkpoints",
        "`init` takes a node that has lost its log for an empty one.",
        [Edit(f"{REPLICA}/node/init.rs", "with_checkpoints(cx).first()", "@.filter(|_| false)")],
        PythonTest(TESTS, "test_init_refuses_a_node_that_has_checkpoints_and_no_map", "for an empty node"),
    ),
    Bug(
        "damaged-entry-costs-the-rows",
        "A replica drops its sound rows because it cannot read an old entry for another.",
        [Edit(f"{GROUP}/log.rs", "Err(Damaged) if ", "@false && ")],
        story("damage", "a_damaged_entry_does_not_cost_the_rows_that_have_it", "given up|does not catch up"),
    ),
    Bug(
        "rival-checkpoint-deleted",
        "A checkpoint is deleted for a history that has never heard of its own.",
        [Edit(MAPS, "!is_rival(**shard)", "@ || true")],
        RustTest(MAPS, "a_checkpoint_of_a_history_that_the_group_does_not_know_is_kept", "wrong checkpoint"),
    ),
]
