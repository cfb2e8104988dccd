"""Bugs in what `recover` starts a group anew from."""

from planted.bug import REPLICA, Bug, Edit, story

BUGS = [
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
]
