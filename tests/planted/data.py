"""Bugs that destroy or falsify saved rows with no fault of the hardware, or let a stranger do so."""

from planted.bug import REPLICA, Bug, Edit, RustTest, story

SCREENING = "crates/replica/src/push/screening.rs"
EXPIRED = "a row has expired while it was pushed"

BUGS = [
    Bug(
        "refusal-lets-rows-expire",
        "A push that is refused at the memory limit does not keep its rows.",
        [Edit(f"{REPLICA}/machine/apply.rs", "if !entry.payload.is_empty()", "@ && false")],
        story("expiry", "a_row_outlives_the_refusal_of_its_pushes", EXPIRED),
    ),
    Bug(
        "stores-foreign-ids",
        "A shard takes a client's word that an ID is its own.",
        [Edit(SCREENING, "it.contains(routing_hash(seed, *id))", "@ || true")],
        RustTest("crates/cli/tests/hostile.rs", "a_node_refuses_what_the_client_would_have_caught", "Saved"),
    ),
]
