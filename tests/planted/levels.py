"""Bugs by which a program meets data or peers of a level that it does not speak."""

from planted.bug import REPLICA, Bug, Edit, story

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
        "request-of-a-later-level",
        "A request brings bfloat16 state into a log that nodes of level 1 still read.",
        [Edit(f"{REPLICA}/node/requests.rs", "if op.level() > self.cx.levels.active", "@ && false")],
        story(
            "upgrades",
            "no_request_brings_bfloat16_state_into_a_log_until_the_upgrade_is_finalized",
            "above the floor",
        ),
    ),
]
