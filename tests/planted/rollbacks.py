"""Bugs in how a rollback is noticed, and in what may pass for one."""

from planted.bug import GROUP, Bug, Edit, PythonTest, Seeds

TRUST = f"{GROUP}/trust.rs"
HISTORY = "crates/protocol/src/history.rs"
OWN_PUSHES = "a worker misses its own pushes after a rollback"

BUGS = [
    Bug(
        "claim-is-an-index",
        "A claim counts as held by any state that has reached its index.",
        [Edit(HISTORY, "end.covers(position)", "end.index >= position.index")],
        Seeds(OWN_PUSHES, mode="--rollbacks"),
    ),
    Bug(
        "never-halts",
        "A leader that lacks a claim only declines its holder, and serves everybody else.",
        [Edit(TRUST, "if self.view(cx).lacks_entry(&loss.claim)", "@ && false")],
        Seeds("a shard neither serves every worker nor refuses", mode="--rollbacks"),
    ),
    Bug(
        "load-without-mark",
        "A shard serves a restored or cloned table because the map has it.",
        [Edit("crates/replica/src/machine/load_marks.rs", "!is_marked(*id)", "@ && false")],
        PythonTest(
            "tests/recovery/test_load_marks.py",
            "test_a_loaded_table_is_never_served_as_initial_values",
            "assert",
        ),
    ),
    Bug(
        "loss-without-warning",
        "After `recover`, a client drops the claim of a lost push without a word.",
        [
            Edit(
                "crates/client/src/core/routes.rs",
                "self.outputs.push(Output::Lost(shard))",
                "drop(Output::Lost(shard))",
            )
        ],
        Seeds("a worker is not warned of its loss", mode="--rollbacks"),
    ),
]
