"""Bugs that destroy or falsify saved rows with no fault of the hardware, or let a stranger do so."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, story

AGING = f"{REPLICA}/push/aging.rs"
SCREENING = "crates/replica/src/push/screening.rs"
SPLIT = "crates/client/src/plan/split.rs"
PUBLISH = "crates/export/src/publish.rs"
CREDENTIALS = "crates/net/src/credentials.rs"
SOURCES = "crates/net/src/sources.rs"
EXPIRED = "a row has expired while it was pushed"
FIRST_OFFER = RustTest(PUBLISH, "only_the_first_offer_is_ever_published", "another run has replaced")

BUGS = [
    Bug(
        "refusal-lets-rows-expire",
        "A push that is refused at the memory limit does not keep its rows.",
        [Edit(f"{GROUP}/state.rs", "if !entry.payload.is_empty() {", "if false {")],
        story("expiry", "a_row_outlives_the_refusal_of_its_pushes", EXPIRED),
    ),
    Bug(
        "ages-while-pushes-wait",
        "A shard grows older while it leaves pushes unanswered.",
        [Edit(AGING, "waiting.any(|since| since < end)", "@ && false")],
        story("expiry", "a_row_outlives_the_line_in_which_its_push_waits", EXPIRED),
    ),
    Bug(
        "ages-past-the-line",
        "A leader does not tell the rule of aging about its oldest unanswered push.",
        [Edit(f"{GROUP}/vetting.rs", "leader.oldest_unanswered()", "None")],
        story("expiry", "a_row_outlives_the_line_in_which_its_push_waits", EXPIRED),
    ),
    Bug(
        "ages-while-pushes-are-declined",
        "A leader forgets the pushes that it has turned away.",
        [Edit(AGING, "if let Some(push) = self.turned_away.get_mut(&session)", "if true { return; } @")],
        RustTest(AGING, "a_second_is_counted_once_the_pushes_that_came_in_it_are_answered", "turned away"),
    ),
    Bug(
        "ages-while-disks-are-full",
        "A leader with a full disk overlooks the pushes that it declines, and piles up sweeps.",
        [
            Edit(AGING, "age_s < last.age_s", "(@ && false)"),
            Edit(
                f"{GROUP}/leader.rs",
                "(&mut self.leader, waiter)",
                "(&mut self.leader, waiter.filter(|_| false))",
            ),
        ],
        story("expiry", "a_row_outlives_a_leader_that_declines_its_pushes", EXPIRED),
    ),
    Bug(
        "large-push-lets-rows-expire",
        "The IDs of a push that is too large are dropped with its values.",
        [Edit("crates/node/src/quota.rs", "keeper.feed(bytes)", "keeper.feed(&bytes[..0])")],
        PythonTest(
            "tests/test_lifetimes.py",
            "test_a_push_that_is_refused_as_too_large_keeps_its_rows_alive",
            EXPIRED,
        ),
    ),
    Bug(
        "new-leader-ages-at-once",
        "A new leader does not wait for the clients that the last one has declined.",
        [Edit(AGING, "held_until: now + RETRY_PATIENCE", "held_until: now")],
        story("expiry", "a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined", EXPIRED),
    ),
    Bug(
        "ages-in-a-new-table",
        "A leader forgets the pushes that it declines while no table's rows expire.",
        [Edit(AGING, "if !has_sessions {", "self.turned_away.clear(); @")],
        story(
            "expiry", "a_row_outlives_the_pause_of_a_client_that_was_declined_before_its_table_came", EXPIRED
        ),
    ),
    Bug(
        "granted-push-not-awaited",
        "An offer holds up expiry only if it is declined.",
        [
            Edit(
                f"{GROUP}/leader.rs",
                "self.state.sessions.next_sequence(tag.session).is_some()",
                "(@ && false)",
            )
        ],
        story("expiry", "a_row_outlives_a_link_that_carries_offers_and_loses_the_push", EXPIRED),
    ),
    Bug(
        "unread-ids-expire",
        "A push whose IDs were too many to read keeps only the first.",
        [Edit(f"{GROUP}/state.rs", "sweep.age_s < self.state.kept_until_s", "@ && false")],
        story("expiry", "a_row_outlives_a_push_whose_ids_were_not_read", EXPIRED),
    ),
    Bug(
        "stores-foreign-ids",
        "A shard takes a client's word that an ID is its own.",
        [Edit(SCREENING, "map.shard_of(*id) == shard", "@ || true")],
        RustTest("crates/cli/tests/hostile.rs", "a_node_refuses_what_the_client_would_have_caught", "Saved"),
    ),
    Bug(
        "ids-read-twice",
        "The client reads each ID once to choose its shard, and again to send it.",
        [
            Edit(SPLIT, "(ids.to_vec(), vec!", "(ids, vec!"),
            Edit(SPLIT, "places, ids, seed", "places, ids: ids.to_vec(), seed"),
        ],
        PythonTest(
            "tests/test_export.py",
            "test_ids_that_another_thread_changes_land_on_their_own_shards",
            "does not belong to shard",
            native=True,
        ),
    ),
    Bug(
        "trusts-any-screening",
        "A push that was found harmless to one table counts as harmless to another of the same ID.",
        [Edit(SCREENING, "known.spec == table.spec", "@ || true")],
        RustTest(SCREENING, "a_screening_spares_no_check_that_it_has_not_made", "left == right"),
    ),
    Bug(
        "late-export-publishes",
        "An export publishes its files though the part has been finished meanwhile.",
        [Edit(PUBLISH, "if !self.is_finished().await?\n", "if true\n")],
        FIRST_OFFER,
    ),
    Bug(
        "later-offer-wins",
        "An export overwrites the choice of another that may be publishing.",
        [Edit("crates/export/src/folder.rs", "PutMode::Create", "PutMode::Overwrite")],
        FIRST_OFFER,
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
        [Edit("crates/table/src/store/mod.rs", "section.rate_factor.unwrap_or(1.0)", "1.0")],
        PythonTest("tests/test_torch_schedules.py", "test_a_table_takes_one_factor_in_a_step", "assert"),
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
]
