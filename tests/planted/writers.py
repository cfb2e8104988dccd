"""Bugs that count a writer's batch twice or never, or let two processes write under one name."""

from planted.bug import REPLICA, Bug, Edit, PythonTest, RustTest, Seeds

WRITERS = f"{REPLICA}/push/writers.rs"
CALLS = "crates/client/src/core/writer_calls.rs"
WRITER = "crates/client/src/core/writer.rs"
RISING = "numbers_rise_from_anywhere_and_pass_no_batch_that_only_some_shards_have"
STORIES = "crates/client/src/core/tests/writers.rs"
TAKEN_AGAIN = "a_name_that_a_rival_has_on_one_shard_is_taken_again_with_a_new_key"
PUSHING = "python/embedps/torch/_pushing.py"
FLUSHES = "tests/pytorch/test_torch_flushes.py"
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
            Edit(CALLS, "BTreeSet::pop_first", "BTreeSet::pop_last"),
            Edit(
                "crates/client/src/core/writer.rs",
                "*progress = Progress { next: 0, known, must_go_back: false };",
                "progress.next = 0;",
            ),
        ],
        Seeds("Lost", MODE),
    ),
    Bug(
        "writer-never-fenced",
        "A shard takes the pushes of any process that has had the name.",
        [Edit(WRITERS, "writer.holder == Some(holder)", "writer.holder.is_some()")],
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
        [
            Edit(
                PUSHING,
                "as_batch(self._batch)",
                "as_batch(self._connection.batches.number(_callers.threads(), []))",
            )
        ],
        PythonTest(
            "tests/pytorch/test_torch_writers.py",
            "test_batches_count_once_from_backward",
            "must rise|without a number|lost their numbers|does not count once",
        ),
    ),
    Bug(
        "batch-without-number",
        "A push of PyTorch's just after the block of its batch goes without a number.",
        [Edit("python/embedps/_batches.py", "if number is None and is_due", "@ and False")],
        PythonTest(FLUSHES, "test_a_batch_whose_backward_is_in_the_block_counts_once", r"\(-6.0, 0\)"),
    ),
    Bug(
        "number-of-another-task",
        "A block of `client.batch` numbers the pushes of all tasks of its thread.",
        [Edit("python/embedps/_batches.py", "self._task = asyncio.current_task()", "pass")],
        PythonTest(FLUSHES, "test_tasks_that_share_a_thread_keep_their_own_batch_numbers", "any of several"),
    ),
    Bug(
        "unsent-batch-passed",
        "A client forgets the number of a batch that it could not send from the background.",
        [Edit(PUSHING, "give_up(keys, self._batch,", "give_up(keys, None,")],
        PythonTest(FLUSHES, "test_no_batch_overtakes_one_that_could_not_be_sent", "has been overtaken"),
    ),
    Bug(
        "look-tells-key",
        "A shard tells anybody the key with which a process holds its name.",
        [
            Edit(
                "crates/protocol/src/writer.rs",
                "-> u64 {\n    let digest",
                "-> u64 {\n    if true { return holder; }\n    let digest",
            )
        ],
        RustTest(WRITERS, "nobody_can_push_with_what_a_look_tells", "the key is told"),
    ),
    Bug(
        "late-forget-wins",
        "A late copy of a request forgets a name that has been taken since.",
        [Edit(WRITERS, "Forget { name, seen } => {\n                if ", "@true || ")],
        RustTest(WRITERS, "late_copies_neither_bring_back_a_holder_nor_forget_a_later_one", "is forgotten"),
    ),
    Bug(
        "numbers-may-fall",
        "A client sends a batch below its last, which the shards skip and report as saved.",
        [Edit(WRITER, "if number < progress.next", "@ && false")],
        RustTest(WRITER, RISING, "left == right"),
    ),
    Bug(
        "passes-a-partial-batch",
        "A client passes a batch that only some shards have.",
        [Edit(WRITER, "**next <= number", "@ && false")],
        RustTest(WRITER, RISING, "left == right"),
    ),
    Bug(
        "batch-skips-shards",
        "A batch goes only to the shards that get rows of it.",
        [
            Edit(
                "crates/client/src/plan/push.rs",
                ".shard_ids().map(part)",
                "@.filter(|(_, it)| !it.to_bytes().is_empty())",
            )
        ],
        RustTest(STORIES, "a_batch_goes_to_the_shards_that_get_none_of_its_rows_too", "is left out"),
    ),
    Bug(
        "name-on-some-shards",
        "A process takes itself for the writer though a rival has got the name on some shards.",
        [Edit(CALLS, "if !is_held_by(call.holder)", "@ && false")],
        RustTest(STORIES, TAKEN_AGAIN, "passes for taken"),
    ),
    Bug(
        "takes-with-old-key",
        "A process that starts over keeps its key, so two rivals can each end with some shards.",
        [Edit(CALLS, ".then(|| cx.draw_key())", ".then(|| call.holder.unwrap_or_else(|| cx.draw_key()))")],
        RustTest(STORIES, TAKEN_AGAIN, "is used again"),
    ),
    Bug(
        "copy-loses-writers",
        "A copy has the rows, and not the writers' positions.",
        [
            Edit(
                f"{REPLICA}/transfer/source.rs",
                "view.machine.state().encode()",
                "{ let mut it = view.machine.state().clone(); it.writers = <_>::default(); it.encode() }",
            )
        ],
        Seeds("a resume falls short", MODE),
    ),
]
