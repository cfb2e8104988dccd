"""Bugs that lose a push, apply it twice, or misreport what became of it."""

from planted.bug import GROUP, REPLICA, Bug, Edit, PythonTest, RustTest, Seeds, story

WINDOW = "crates/client/src/core/window.rs"
FLIGHT = "crates/client/src/core/window/flight.rs"
GATE = "crates/node/src/memory.rs"
VETTING = f"{REPLICA}/leader/vetting.rs"
SESSIONS = "crates/replica/src/push/sessions.rs"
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
        "retry-as-new",
        "After an election, the client sends its unanswered pushes under a new identity.",
        [Edit(FLIGHT, "if !flight.is_on_course(", f"if {REELECTED} {{ {FORGET_TAGS} }} @")],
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
]
