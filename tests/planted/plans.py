"""Bugs in what `recover` starts a group anew from."""

from planted.bug import REPLICA, Bug, Edit, RustTest, story

BUGS = [
    Bug(
        "later-term-beats-committed-pushes",
        "`recover` takes a later term for proof that another replica's last pushes were never committed.",
        [Edit("crates/protocol/src/ancestry.rs", "other.committed.max(1)", "1")],
        RustTest(
            "crates/admin/tests/sources.rs",
            "a_later_term_beats_only_entries_that_are_not_known_to_be_committed",
            "left == right",
        ),
    ),
    Bug(
        "other-lines-table-dropped",
        "A shard drops a table that the kept line of maps has never known.",
        [Edit(f"{REPLICA}/leader/tables.rs", "map.judge(&claim) != Verdict::Replaced", "@ || true")],
        story(
            "tables",
            "a_shard_parks_a_table_if_the_operator_keeps_the_other_line",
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
]
