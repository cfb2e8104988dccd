"""Bugs by which a range has two owners or none, or a split loses or repeats a push."""

from planted.bug import REPLICA, Bug, Edit, Seeds, story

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
    Bug(
        "parent-confirms-for-its-child",
        "A parent that has ceded confirms a change of the tables that its child lacks.",
        [Edit(f"{REPLICA}/read/reads.rs", "pull.tables_version <= self.tables_version", "(@ || true)")],
        story(
            "handovers",
            "a_parent_that_has_ceded_serves_its_old_range_only_with_the_tables_that_the_child_has",
            "Rows",
        ),
    ),
]
