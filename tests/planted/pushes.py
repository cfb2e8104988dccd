"""Bugs that lose a push, apply it twice, or misreport what became of it."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, Seeds, story

WINDOW = "crates/client/src/core/window.rs"
GATE = "crates/node/src/memory.rs"
VETTING = f"{REPLICA}/leader/vetting.rs"
SESSIONS = "crates/replica/src/push/sessions.rs"
RELAY = "crates/replica/src/node/relay.rs"
FORGET_TAGS = "self.session = Session::None; self.parts.iter_mut().for_each(|part| part.sent = None);"
REELECTED = "flight.way.leader.term != way.leader.term && flight.way.leader.term != 0"
MEMORY = "tests/capacity/test_memory_limit.py"
FAILURES = "crates/client/src/socket/failures.rs"

BUGS = [
    Bug(
        "push-logged-without-room",
        "A leader logs a push whose rows its voters have declined to hold.",
        [Edit(VETTING, "Fit::TooMuch => Err(Refusal::OutOfMemory)", "Fit::TooMuch => Ok(())")],
        PythonTest(
            MEMORY,
            "test_near_the_limit_large_pushes_go_on_unless_they_add_too_many_rows",
            "memory limit|Timeout",
        ),
    ),
    Bug(
        "entry-applied-without-room",
        "A replica that was away applies whatever the others have committed.",
        [
            Edit(f"{REPLICA}/machine/room.rs", "!memory.has_room(&env.limits, bytes)", "@ && false"),
            Edit(f"{REPLICA}/machine/room.rs", "self.shard == ShardId::CATALOG", "true || @"),
        ],
        PythonTest(MEMORY, "test_a_voter_that_was_away_does_not_return_past_its_memory_limit", "< 256"),
    ),
    Bug(
        "room-by-the-count-alone",
        "Pushes are promised memory that buffers have taken.",
        [Edit(f"{REPLICA}/memory.rs", ".min(self.ledger.for_rows())", "")],
        RustTest(
            f"{REPLICA}/memory.rs", "pushes_are_given_no_more_than_the_process_has_left", "is not there"
        ),
    ),
    Bug(
        "large-messages-all-at-once",
        "Each connection reads a large message into the same free memory.",
        [Edit(GATE, "held_bytes + coming_bytes", "held_bytes + coming_bytes / 8")],
        RustTest(
            GATE, "a_large_message_waits_for_those_that_are_being_read_but_not_for_ever", "both are let in"
        ),
    ),
    Bug(
        "overdrafts-add-up",
        "Slow messages are let in without room, one more each second.",
        [Edit(GATE, "_overdraft: overdraft", "@.filter(|_| false)")],
        RustTest(GATE, "without_room_clients_are_read_one_at_a_time_and_hold_up_no_peer", "add up"),
    ),
    Bug(
        "minority-acknowledges",
        "After `recover`, a majority of the voters acknowledge a push, however few they are.",
        [Edit(f"{REPLICA}/leader/answers.rs", "count >= view.env.majority()", "@ || true")],
        story(
            "regrowth",
            "two_of_three_voters_of_five_acknowledge_no_push_and_change_no_table",
            "before a majority",
        ),
    ),
    Bug(
        "minority-changes-tables",
        "Two of three voters of five put a change of the tables into the map.",
        [Edit(f"{REPLICA}/view/others.rs", "self.prospects_of(id).can_write", "@ || true")],
        story(
            "regrowth",
            "two_of_three_voters_of_five_acknowledge_no_push_and_change_no_table",
            "minority drops",
        ),
    ),
    Bug(
        "minority-shows",
        "Two of three voters of five show a push that the third lacks.",
        [
            Edit(
                f"{REPLICA}/view/others.rs",
                "self.voters_that_know(index) >= self.env.majority()",
                "@ || true",
            )
        ],
        story("showing", "two_of_three_voters_of_five_show_no_push_that_the_third_lacks", "a push shows"),
    ),
    Bug(
        "opens-what-a-minority-holds",
        "Without the catalog, a client opens a table that only two of five replicas may hold.",
        [Edit("crates/protocol/src/worker_map.rs", "!self.may_list_unsaved_tables()", "@ || true")],
        RustTest(
            "crates/client/src/core/tests/catalog.rs",
            "without_a_regrowing_catalog_of_five_no_table_is_opened",
            "a minority may hold",
        ),
    ),
    Bug(
        "history-dated-from-invitation",
        "A replica that was invited before `recover` dates the new history from then, so clients push again.",
        [Edit(f"{GROUP}/members.rs", "self.trust.enter_history(cx.now);", "")],
        story(
            "two_recovers",
            "a_replica_that_was_invited_before_a_recover_has_no_push_applied_twice",
            "AppliedTwice|Invented",
        ),
    ),
    Bug(
        "retry-as-new",
        "After an election, the client sends its unanswered pushes under a new identity.",
        [Edit(WINDOW, "if !flight.is_on_course(", f"if {REELECTED} {{ {FORGET_TAGS} }} @")],
        Seeds("AppliedTwice"),
    ),
    Bug(
        "doubt-as-refusal",
        "A closing client reports a push that was sent and not answered as never sent.",
        [Edit(WINDOW, "Some(_) => (part, Outcome::InDoubt)", "Some(_) => (part, unsent.clone())")],
        Seeds("RefusedButApplied"),
    ),
    Bug(
        "ended-session-accepts",
        "A shard applies whatever comes under a session that it no longer remembers.",
        [
            Edit(VETTING, "sessions.next_sequence(tag.session)", "@.or(Some(tag.sequence))"),
            Edit(
                SESSIONS, "else {\n            return Verdict::SessionEnded;", "else { return Verdict::Apply;"
            ),
        ],
        Seeds("AppliedTwice"),
    ),
    Bug(
        "ended-session-resends",
        "When its session has ended, the client sends the pushes in doubt again in the next one.",
        [Edit(WINDOW, "Session::Open { id, .. } if id == session => {", f"@ {FORGET_TAGS}")],
        Seeds("AppliedTwice"),
    ),
    Bug(
        "high-water-mark",
        "A push that overtakes another is applied, and the other then passes for a repeat.",
        [
            Edit(VETTING, "Some(next) if tag.sequence == next", "Some(next) if tag.sequence >= next"),
            Edit(
                SESSIONS,
                "if tag.sequence != session.next",
                "session.next = session.next.max(tag.sequence); @",
            ),
        ],
        Seeds("Lost"),
    ),
    Bug(
        "shared-session",
        "Two workers push in one session, as a parent and its forked child would.",
        [
            Edit(WINDOW, "cx.draw_key()", "7"),
            Edit(
                f"{REPLICA}/machine/apply.rs",
                "let session = SessionId { index, key: *key };",
                """let session = SessionId { index: 1, key: *key };
                if self.state.sessions.next_sequence(session).is_some() {
                    return Outcome::Other(Answer::Session(session));
                }""",
            ),
        ],
        Seeds("Lost"),
    ),
    Bug(
        "fork-keeps-client",
        "A forked child goes on with its parent's client.",
        [
            Edit(
                "python/embedps/_connection.py",
                "self._adopt(self._latest.reconnect(",
                "self._adopt((lambda _: self._latest)(",
            )
        ],
        PythonTest("tests/api/test_processes.py", "test_forked_children_are_workers_of_their_own", "fork"),
    ),
    Bug(
        "flush-hides-failure",
        "Only the first flush reports a failed push, though another thread has made it.",
        [Edit(FAILURES, "untold: makers", "untold: { drop(makers); Callers::default() }")],
        RustTest(
            "crates/client/src/socket/failures/tests.rs",
            "a_failure_is_told_once_to_its_maker_to_the_first_flush_and_to_those_that_waited",
            "hides a failure",
        ),
    ),
    Bug(
        "push-changes-maker",
        "A push in the background counts as that of the thread which sends it.",
        [Edit("python/embedps/_connection.py", "on_behalf_of(makers)", "on_behalf_of([])")],
        PythonTest(
            "tests/pytorch/test_torch_flushes.py",
            "test_a_refused_push_is_of_the_thread_that_called_backward",
            "DID NOT RAISE",
        ),
    ),
    Bug(
        "worker-forgets-client",
        "A worker does not flush a client that was made before it began.",
        [Edit("python/embedps/_ending.py", "util.register_after_fork(OwnThread, _arm)", "")],
        PythonTest("tests/api/test_flushes.py", "test_a_worker_says_what_it_could_not_save", "refused on shards"),
    ),
    Bug(
        "follower-confirms-unsynced",
        "Followers confirm entries that are not yet on their disks.",
        [
            Edit(
                f"{GROUP}/consensus.rs",
                "self.engine.confirm_appended(appended);",
                "@ if leads.is_none() { self.engine.log_mut().synced = index; }",
            ),
            Edit(
                f"{GROUP}/consensus.rs",
                "let about_synced_entries = match message.kind {",
                "@ RaftKind::AppendResponse => true,",
            ),
        ],
        Seeds("a push is acknowledged before a majority has synced it"),
    ),
    Bug(
        "leader-sends-unsynced",
        "A leader sends entries that are not yet on its own disk.",
        [
            Edit(
                f"{GROUP}/consensus.rs",
                "let about_synced_entries = match message.kind {",
                "@ RaftKind::Append => true,",
            )
        ],
        Seeds("a leader sends an entry before it is synced"),
    ),
    Bug(
        "relay-answers-a-stranger",
        "An entry node that has restarted gives an earlier client's acknowledgement to a new one.",
        [Edit(RELAY, "if process != self.cx.process", "@ && false")],
        RustTest(RELAY, "an_answer_for_an_earlier_life_of_the_relay_reaches_no_client", "left == right"),
    ),
    Bug(
        "relay-creates-tables",
        "A creation is relayed, and so may arrive after the table has been dropped.",
        [Edit("crates/replica/src/node/catalog.rs", "is_timely(map, version)", "@ || version > 0")],
        story("detours", "a_paused_relay_brings_no_dropped_table_back", "a dropped table is back"),
    ),
]
