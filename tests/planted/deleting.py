"""Data that is deleted though it may be the last copy."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, story

MAPS = f"{REPLICA}/node/maps.rs"
TESTS = "tests/test_deleting.py"

BUGS = [
    Bug(
        "giving-up-erases-the-log",
        "A replica whose checkpoint could not be read erases its log.",
        [Edit(f"{GROUP}/given_up.rs", "self.shut_down(cx", "clear_record(cx, self.shard); @")],
        PythonTest(TESTS, "test_a_read_that_fails_once_at_a_start_deletes_no_log", "pushes are lost"),
    ),
    Bug(
        "invitation-erases-the-log",
        "A copy erases the log of a replica that was given up as soon as it begins.",
        [
            Edit(
                f"{GROUP}/journal.rs", "!is_copy && (has_forerunner || self.durable)", "has_forerunner || (@)"
            )
        ],
        PythonTest(
            TESTS,
            "test_an_unreadable_log_is_kept_until_the_copy_that_replaces_it_is_whole",
            "pushes are lost",
        ),
    ),
    Bug(
        "moves-without-a-checkpoint",
        "In memory mode a replica is promoted with nothing on its disk.",
        [Edit(f"{GROUP}/checkpoint.rs", "self.meta.members.is_voter(self.meta.id)", "(@ || true)")],
        PythonTest(TESTS, "test_a_move_in_memory_mode_leaves_a_checkpoint", "pushes are lost"),
    ),
    Bug(
        "init-over-checkpoints",
        "`init` takes a node that has lost its log for an empty one.",
        [Edit(f"{REPLICA}/node/init.rs", "with_checkpoints(&self.cx).first()", "@.filter(|_| false)")],
        PythonTest(TESTS, "test_init_refuses_a_node_that_has_checkpoints_and_no_map", "for an empty node"),
    ),
    Bug(
        "damaged-entry-costs-the-rows",
        "A replica drops its sound rows because it cannot read an old entry for another.",
        [Edit(f"{GROUP}/journal.rs", "Err(Damaged) if ", "@false && ")],
        story("damage", "a_damaged_entry_does_not_cost_the_rows_that_have_it", "given up|does not catch up"),
    ),
    Bug(
        "rival-checkpoint-deleted",
        "A checkpoint is deleted for a history that has never heard of its own.",
        [Edit(MAPS, "!is_rival(**shard)", "@ || true")],
        RustTest(MAPS, "a_checkpoint_of_a_history_that_the_group_does_not_know_is_kept", "wrong checkpoint"),
    ),
]
