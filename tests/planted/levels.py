"""Bugs by which a program meets data or peers of a level that it does not speak."""

from planted.bug import REPLICA, Bug, Edit, RustTest, story

LEVELS = f"{REPLICA}/context/levels.rs"
STAYS = "the_level_stays_while_one_node_is_old_or_cannot_sync_its_floor"

BUGS = [
    Bug(
        "floor-in-memory",
        "A node promises never to run an older release before that is on its disk.",
        [Edit(LEVELS, "self.disk.is_synced(self.floor_write)", "true")],
        story("upgrades", STAYS, "!world.finalize"),
    ),
    Bug(
        "level-rises-without-a-node",
        "The catalog raises the level though a living node is not ready.",
        [Edit(f"{REPLICA}/catalog/requests.rs", "!ready.contains(node)", "@ && false")],
        story("upgrades", STAYS, "RaiseLevel"),
    ),
    Bug(
        "old-program-opens-folder",
        "A program starts on a folder of a later level.",
        [Edit(LEVELS, "if floor > speaks.newest", "@ && false")],
        story(
            "upgrades",
            "a_program_that_is_too_old_or_too_new_refuses_the_folder_and_leaves_it_whole",
            "!world.restart_as",
        ),
    ),
    Bug(
        "level-goes-back",
        "A recovered catalog stays at the level of its old disk.",
        [
            Edit(
                f"{REPLICA}/leader/admission.rs",
                "(level > logged)",
                "(level > logged && view.shard() != ShardId::CATALOG)",
            )
        ],
        story(
            "upgrades",
            "a_catalog_that_is_recovered_from_before_the_upgrade_gets_the_level_back",
            "the levels are",
        ),
    ),
    Bug(
        "any-level-operates",
        "A program of another level may operate the cluster.",
        [Edit("crates/protocol/src/access/mod.rs", "!self.levels.contains(map.level)", "@ && false")],
        RustTest(
            "crates/protocol/tests/access.rs",
            "a_program_of_another_level_works_but_does_not_operate",
            "Op::LatestMap",
        ),
    ),
    Bug(
        "request-of-a-later-level",
        "A request brings bfloat16 state into a log that nodes of level 1 still read.",
        [Edit(f"{REPLICA}/node/requests.rs", "if op.level() > self.cx.levels.active", "@ && false")],
        story(
            "upgrades",
            "no_request_brings_bfloat16_state_into_a_log_until_the_upgrade_is_finalized",
            "above the floor",
        ),
    ),
    Bug(
        "answer-of-a-later-level",
        "A worker of level 1 is sent a definition that it cannot read.",
        [Edit("crates/protocol/src/level_gates.rs", "table.spec.state = StateStorage::Float32", "_ = table")],
        RustTest(
            "crates/protocol/tests/access.rs",
            "a_worker_of_level_1_is_told_of_a_table_with_bfloat16_state_as_if_that_were_float32",
            "left == right",
        ),
    ),
]
