"""Bugs by which a range has two owners or none, or a split loses or repeats a push."""

from planted.bug import GROUP, REPLICA, Bug, Edit, RustTest, Seeds, story

STEPS = "crates/protocol/src/split.rs"
STEP_TESTS = "crates/protocol/tests/tenancy.rs"
READS = f"{REPLICA}/read/reads.rs"
READ_TESTS = f"{REPLICA}/read/tests.rs"
MODE = "--splits"

BUGS = [
    Bug(
        "child-opens-early",
        "A child opens before a majority of its parent know that it has ceded.",
        [Edit(f"{REPLICA}/split/giving.rs", "view.is_tenancy_known()", "(@ || true)")],
        Seeds("a child is opened before a majority know", MODE),
    ),
    Bug(
        "cedes-to-a-majority",
        "A parent cedes rows that a voter of its child lacks.",
        [Edit(f"{REPLICA}/leader/answers.rs", "next.needs_all", "@ && false")],
        Seeds("a parent cedes rows that a voter of its child lacks", MODE),
    ),
    Bug(
        "cedes-past-the-seal",
        "A parent cedes though it has logged pushes since its child was level.",
        [Edit(STEPS, "seal == previous", "(@ || true)")],
        RustTest(
            STEP_TESTS,
            "a_parent_cedes_once_right_after_the_seal_and_never_to_a_child_that_it_has_renounced",
            "the child lacks an entry",
        ),
    ),
    Bug(
        "opens-for-any-seal",
        "A child opens with the rows of an earlier seal.",
        [Edit(STEPS, "if ready == Some(*seal)", "@ || ready.is_some()")],
        RustTest(STEP_TESTS, "a_child_opens_only_for_the_seal_that_it_is_ready_for", "!opens"),
    ),
    Bug(
        "parent-keeps-its-range",
        "A parent goes on owning what it has ceded.",
        [Edit(STEPS, "own.without(range)?", "own.without(range).and(Some(own))?")],
        Seeds("a range has two owners", MODE),
    ),
    Bug(
        "pull-of-any-range",
        "A replica answers a pull that was made for a range which it no longer has.",
        [Edit(READS, "_ => view.check_epoch(pull.asker)", "_ => Ok(())")],
        RustTest(
            READ_TESTS,
            "a_pull_for_another_range_is_declined_even_if_it_was_held_before_the_split",
            "left == right",
        ),
    ),
    Bug(
        "permit-for-any-range",
        "So does a connection with a read permit.",
        [Edit(f"{REPLICA}/read/permit.rs", "&& request.epoch == self.epoch", "")],
        RustTest(
            READ_TESTS, "a_permit_covers_no_pull_that_the_replica_would_hold_or_decline", "for another range"
        ),
    ),
    Bug(
        "ceded-rows-served-on",
        "A parent serves the ceded rows after the lease from before the split has ended.",
        [Edit(READS, "pull.arrived <= end", "(@ || true)")],
        RustTest(
            READ_TESTS,
            "the_old_range_is_served_under_the_lease_from_before_the_split_and_no_later_one",
            "left == right",
        ),
    ),
    Bug(
        "push-of-any-range",
        "A leader logs a push that has queued through a split.",
        [Edit(f"{REPLICA}/leader/admission.rs", "if next.proposal.suits_any_epoch()", "@ || true")],
        RustTest(
            f"{REPLICA}/leader/tests.rs",
            "a_push_that_queued_through_a_split_is_declined_and_keeps_its_sequence_number",
            "left == right",
        ),
    ),
    Bug(
        "child-forgets-writers",
        "A child does not inherit the writers' positions.",
        [
            Edit(
                f"{REPLICA}/machine/tenancy.rs",
                "self.level = self.level.max(level);",
                "@ self.writers = Default::default();",
            )
        ],
        Seeds("a resume falls short", MODE),
    ),
    Bug(
        "halves-sent-as-new",
        "A client sends the halves of an unanswered push as new pushes.",
        [
            Edit("crates/client/src/core/push/reroute.rs", "entry: None,", "@ sent: None,"),
            Edit(
                "crates/client/src/core/window.rs",
                "match self.parts.front().and_then(|part| part.sent) {",
                "@ _ if true => new,",
            ),
        ],
        Seeds("AppliedTwice", MODE),
    ),
    Bug(
        "forgotten-split-passes",
        "A group that has gone back to before a step of its split does not halt.",
        [Edit(f"{GROUP}/splitting.rs", "self.view(cx).has_lost_step_of_split()", "@ && false")],
        story(
            "split_recovery", "a_group_that_forgets_only_the_last_step_of_its_split_halts", "does not halt"
        ),
    ),
]
