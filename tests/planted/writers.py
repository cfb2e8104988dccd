"""Bugs that count a writer's batch twice or never, or let two processes write under one name."""

from planted.bug import REPLICA, Bug, Edit, PythonTest, Seeds

WRITERS = f"{REPLICA}/push/writers.rs"
CALLS = "crates/client/src/core/writer_calls.rs"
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
        "resumes-at-best-shard",
        "A writer resumes from the position of the shard that is furthest.",
        [
            Edit(CALLS, "self.known(name, table).pop_first()", "self.known(name, table).pop_last()"),
            Edit(
                "crates/client/src/core/writer.rs",
                "*progress = Progress { next: 0, known };",
                "progress.next = 0;",
            ),
        ],
        Seeds("Lost", MODE),
    ),
    Bug(
        "writer-never-fenced",
        "A shard takes the pushes of any process that has had the name.",
        [Edit(WRITERS, "writer.holder == Some(tag.holder)", "writer.holder.is_some()")],
        Seeds("a fenced writer's push is saved", MODE),
    ),
    Bug(
        "late-take-wins",
        "A late copy of an old process's request takes the name back.",
        [Edit(WRITERS, "holder, seen } => {\n                if ", "@true || ")],
        Seeds("a writer is fenced by an earlier process", MODE),
    ),
    Bug(
        "batch-read-late",
        "The thread that sends a backward pass's gradients asks which batch it is.",
        [Edit("python/embedps/torch/_pushing.py", "batch=batch)", "batch=connection.batch)")],
        PythonTest(
            "tests/test_torch_writers.py",
            "test_batches_count_once_from_backward",
            "must rise|lost their numbers|does not count once",
        ),
    ),
]
