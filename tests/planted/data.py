"""Bugs that destroy or falsify saved rows with no fault of the hardware, or let a stranger do so."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, story

AGING = f"{REPLICA}/push/aging.rs"
SCREENING = "crates/replica/src/push/screening.rs"
SPLIT = "crates/client/src/plan/split.rs"
PUBLISH = "crates/export/src/publish.rs"
CREDENTIALS = "crates/net/src/credentials.rs"
SOURCES = "crates/net/src/sources.rs"
EXPIRED = "a row has expired while it was pushed"
FIRST_RUN = RustTest(PUBLISH, "a_finished_part_never_changes", "another run has replaced")

BUGS = [
    Bug(
        "refusal-lets-rows-expire",
        "A push that is refused at the memory limit does not keep its rows.",
        [Edit(f"{REPLICA}/machine/apply.rs", "if !entry.payload.is_empty()", "@ && false")],
        story("expiry", "a_row_outlives_the_refusal_of_its_pushes", EXPIRED),
    ),
    Bug(
        "ages-while-pushes-wait",
        "A shard grows older while it leaves pushes unanswered.",
        [
            Edit(
                AGING,
                "others.into_values().chain(shard.in_line).chain(inherited).min()",
                "@.filter(|_| false)",
            )
        ],
        story("expiry", "a_row_outlives_the_line_in_which_its_push_waits", EXPIRED),
    ),
    Bug(
        "ages-past-the-line",
        "A leader does not tell the rule of aging about its oldest unanswered push.",
        [Edit(f"{REPLICA}/leader/admission.rs", "self.in_line_since()", "None")],
        story("expiry", "a_row_outlives_the_line_in_which_its_push_waits", EXPIRED),
    ),
    Bug(
        "ages-while-pushes-are-declined",
        "A leader forgets the pushes that it has turned away.",
        [Edit(AGING, "it.review(now, shard.arrivals, shard.is_in_line)", "@.filter(|_| false)")],
        RustTest(
            AGING,
            "a_push_that_is_turned_away_holds_back_sweeps_whether_or_not_others_get_through",
            "turned away",
        ),
    ),
    Bug(
        "ages-while-disks-are-full",
        "A leader that can commit nothing piles up sweeps.",
        [Edit(AGING, "last.age_s <= shard.age_s", "@ || true")],
        RustTest(AGING, "a_second_is_counted_once_the_one_before_is_applied", "sweeps pile up"),
    ),
    Bug(
        "large-push-lets-rows-expire",
        "The IDs of a push that is too large are dropped with its values.",
        [Edit("crates/node/src/quota.rs", "keeper.feed(bytes)", "keeper.feed(&bytes[..0])")],
        PythonTest(
            "tests/tables/test_lifetimes.py",
            "test_a_push_that_is_refused_as_too_large_keeps_its_rows_alive",
            EXPIRED,
        ),
    ),
    Bug(
        "new-leader-ages-at-once",
        "A new leader does not wait for the clients that the last one has declined.",
        [Edit(AGING, "(now < self.all_back).then", "false.then")],
        story("expiry", "a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined", EXPIRED),
    ),
    Bug(
        "granted-push-not-awaited",
        "An offer holds up expiry only if it is declined.",
        [Edit(f"{REPLICA}/leader/admission.rs", "tag: PushTag) {", "@ if true { return; }")],
        story("expiry", "a_row_outlives_a_link_that_carries_offers_and_loses_the_push", EXPIRED),
    ),
    Bug(
        "unread-ids-expire",
        "A push whose IDs were too many to read keeps only the first.",
        [Edit(f"{REPLICA}/machine/expiry.rs", "self.age_s, grace_s: u32::MAX", "self.age_s, grace_s: 0")],
        story("expiry", "a_row_outlives_a_push_whose_ids_were_not_read", EXPIRED),
    ),
    Bug(
        "stores-foreign-ids",
        "A shard takes a client's word that an ID is its own.",
        [Edit(SCREENING, "it.contains(routing_hash(seed, *id))", "@ || true")],
        RustTest("crates/cli/tests/hostile.rs", "a_node_refuses_what_the_client_would_have_caught", "Saved"),
    ),
    Bug(
        "trusts-any-screening",
        "A push that was found harmless to one table counts as harmless to another of the same ID.",
        [Edit(SCREENING, "known.spec == table.spec", "@ || true")],
        RustTest(SCREENING, "a_screening_spares_no_check_that_it_has_not_made", "left == right"),
    ),
    Bug(
        "later-run-wins",
        "An export overwrites the manifest of another that has finished.",
        [Edit("crates/export/src/folder.rs", "PutMode::Create", "PutMode::Overwrite")],
        FIRST_RUN,
    ),
    Bug(
        "comment-is-secret",
        "A secret that has been commented out works with `#` in front.",
        [Edit(SOURCES, '!line.starts_with(b"#")', '!line.starts_with(b"# ")')],
        RustTest(SOURCES, "no_comment_is_taken_for_a_secret", "a comment counts"),
    ),
    Bug(
        "slip-keeps-secret",
        "A fault in another line keeps a withdrawn secret valid.",
        [Edit(CREDENTIALS, "secrets != held.secrets", "@ && result.is_ok()")],
        RustTest(CREDENTIALS, "no_slip_keeps_a_withdrawn_secret_or_leaves_none", "still held"),
    ),
    Bug(
        "factor-ignored",
        "A push's factor for the learning rate does not reach the optimizer.",
        [Edit("crates/table/src/store/update.rs", "section.rate_factor.unwrap_or(1.0)", "1.0")],
        PythonTest("tests/pytorch/test_torch_schedules.py", "test_a_table_takes_one_factor_in_a_step", "assert"),
    ),
    Bug(
        "shard-trusts-old-rate",
        "A shard puts a schedule's factor on top of a rate that may hold an older schedule.",
        [Edit(SCREENING, "table.has_old_rate()", "@ && false")],
        RustTest(SCREENING, "no_factor_comes_on_top_of_an_old_rate", "assertion failed"),
    ),
    Bug(
        "any-factor-passes",
        "A factor of NaN for the learning rate enters the log.",
        [
            Edit(
                "crates/replica/src/push/screening.rs",
                "section.rate_factor.is_none_or(batch::is_rate_factor)",
                "true",
            )
        ],
        RustTest(
            "crates/replica/src/push/screening.rs",
            "a_factor_that_no_schedule_can_have_is_refused",
            "assertion",
        ),
    ),
    Bug(
        "decline-goes-unnoted",
        "A leader does not tell the rule of aging about the pushes that it declines at once.",
        [Edit(f"{GROUP}/leading.rs", "(&mut self.leader, attempt", "@.filter(|_| false)")],
        story(
            "expiry",
            "a_row_outlives_the_pause_of_a_client_that_was_declined_until_the_group_had_regrown",
            EXPIRED,
        ),
    ),
]
