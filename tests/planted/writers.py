"""Bugs that count a writer's batch twice or never, or let two processes write under one name."""

from planted.bug import REPLICA, Bug, Edit, Seeds

WRITERS = f"{REPLICA}/push/writers.rs"
MODE = "--writers"

BUGS = [
    Bug(
        "last-batch-again",
        "A shard skips the batches that it has, except for the last.",
        [Edit(WRITERS, "position if position > batch.number", "@ + 1")],
        Seeds("AppliedTwice", MODE),
    ),
    Bug(
        "batch-overtakes",
        "A shard takes a batch after one that it has refused, and so skips that one for good.",
        [Edit(WRITERS, "position if position < *follows", "@ && false")],
        Seeds("Lost", MODE),
    ),
    Bug(
        "writer-never-fenced",
        "A shard takes the pushes of any process that has had the name.",
        [Edit(WRITERS, "writer.holder == Some(holder)", "writer.holder.is_some()")],
        Seeds("a fenced writer's push is saved", MODE),
    ),
]
