"""Bugs by which a range has two owners or none, or a split loses or repeats a push."""

from planted.bug import REPLICA, Bug, Edit, Seeds

STEPS = "crates/protocol/src/split.rs"
MODE = "--splits"

BUGS = [
    Bug(
        "child-opens-early",
        "A child opens before a majority of its parent know that it has ceded.",
        [Edit(f"{REPLICA}/split/giving.rs", "view.is_tenancy_known()", "(@ || true)")],
        Seeds("a child is opened before a majority know", MODE),
    ),
    Bug(
        "parent-keeps-its-range",
        "A parent goes on owning what it has ceded.",
        [Edit(STEPS, "own.without(range)?", "own.without(range).and(Some(own))?")],
        Seeds("a range has two owners", MODE),
    ),
]
