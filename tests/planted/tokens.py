"""Bugs that let a token do more than its role allows."""

from planted.bug import REPLICA, Bug, Edit, PythonTest, RustTest

ACCESS = "crates/protocol/src/access/mod.rs"
PREFIX = "crates/protocol/src/access/prefix.rs"
ROLE = "crates/protocol/src/access/role.rs"
PREFIX_TESTS = "crates/protocol/tests/access.rs"
HANDSHAKE_TESTS = "crates/net/src/handshake/tests.rs"
OWN_CLAIM = "a_token_proves_only_its_own_claim_and_terms"
HANDSHAKE = "crates/net/src/handshake.rs"
SOURCES = "crates/net/src/sources.rs"
CALLERS = '&[b"caller", &hello, &greeting, binding]'
ROLES = "a_reader_writes_to_no_log_and_a_trainer_takes_no_rows_or_batches_away"


def needs(op: str, role: str) -> Edit:
    return Edit(ROLE, "Kind {\n        match self {", f"@ Self::{op} => Kind::Work(Role::{role}),")


HOSTILE = "tests/security/test_hostile_tokens.py"

BUGS = [
    Bug(
        "crowds-unbounded",
        "A leader logs pushes whose rows no piece can part, however many those are.",
        [Edit(f"{REPLICA}/leader/room.rs", "if self.may_overcrowd(view, crowding)", "@ && false")],
        PythonTest(
            HOSTILE,
            "test_a_push_whose_rows_no_piece_could_part_is_refused_and_all_others_are_saved",
            "not held to its bound",
        ),
    ),
    Bug(
        "directories-uncounted",
        "The commands in the log count against no bound but the disk's.",
        [Edit(f"{REPLICA}/directories.rs", "(bytes - payload_bytes) as u64", "@ / 1000")],
        PythonTest(
            HOSTILE, "test_no_log_takes_a_node_past_its_memory_limit_when_it_starts", "at the restart"
        ),
    ),
    Bug(
        "any-table-fits",
        "The catalog creates a table whatever it takes on the nodes.",
        [Edit(f"{REPLICA}/catalog/table_room.rs", "needed_bytes > allowed_bytes", "@ && false")],
        PythonTest(
            "tests/capacity/test_table_room.py",
            "test_of_creations_that_arrive_together_only_those_that_fit_are_made",
            "tables are made that do not fit",
        ),
    ),
    Bug(
        "roles-not-checked",
        "A node carries out whatever an admitted client asks.",
        [Edit(ACCESS, "if self.role < needed", "@ && false")],
        PythonTest(
            "tests/security/test_security.py", "test_each_token_does_what_its_role_allows_and_no_more", "DID NOT RAISE"
        ),
    ),
    Bug(
        "token-names-its-role",
        "A caller gets the role that it claims, if it has a read token.",
        [
            Edit(
                HANDSHAKE,
                f"held.accepts({CALLERS}, &proof)",
                f"(@ || secret.held_by(Role::Read, text).accepts({CALLERS}, &proof))",
            )
        ],
        RustTest(HANDSHAKE_TESTS, OWN_CLAIM, "left == right"),
    ),
    Bug(
        "reader-takes-cuts",
        "A read token may write a cut to the log.",
        [needs("Cut { .. }", "Read")],
        RustTest(ROLE, ROLES, "wrong role for Cut"),
    ),
    Bug(
        "trainer-restores",
        "A train token may replace tables by a restore.",
        [needs("Restore(_)", "Train")],
        RustTest(ROLE, ROLES, "wrong role for Restore"),
    ),
    Bug(
        "trainer-raises-positions",
        "A train token may raise any writer's positions, so that its batches are skipped.",
        [needs("Writers { .. }", "Train")],
        RustTest(ROLE, ROLES, "wrong role for Writers"),
    ),
    Bug(
        "zeros-are-a-secret",
        "A file of zeros passes for a secret, which to HMAC is the empty one.",
        [Edit(SOURCES, "line.contains(&0) || ", "")],
        RustTest(SOURCES, "no_blank_bytes_are_taken_for_a_secret", "anybody could guess"),
    ),
    Bug(
        "crowded-page-uncounted",
        "A page counts as one piece, however many rows with like hashes it has.",
        [
            Edit(
                f"{REPLICA}/read/pulls.rs",
                "crowd_bytes(largest_crowd, ",
                "crowd_bytes(largest_crowd.min(1), ",
            )
        ],
        RustTest(
            f"{REPLICA}/read/pulls.rs", "a_page_is_counted_with_the_crowd_that_it_may_have", "not counted"
        ),
    ),
    Bug(
        "certificate-unchecked",
        "A node does not keep its name, and so takes any certificate.",
        [Edit("crates/net/src/credentials.rs", "self.0.name.get_or_init(|| name.clone())", "name")],
        PythonTest(
            "tests/operations/test_operating.py",
            "test_a_bad_renewal_changes_nothing_and_is_reported",
            "Expired|has expired",
        ),
    ),
    Bug(
        "pushes-outside-its-prefix",
        "A team's token may push to another's table.",
        [Edit(PREFIX, "!self.prefix.has(*id, self.tables)", "@ && false")],
        RustTest(
            PREFIX_TESTS,
            "a_push_that_names_any_table_outside_reaches_the_log_without_its_rows",
            "left == right",
        ),
    ),
    Bug(
        "reads-outside-its-prefix",
        "A team's token may read another's table by its ID.",
        [Edit(PREFIX, "if self.prefix.has(id, self.tables)", "@ || true")],
        PythonTest("tests/security/test_teams.py", "test_a_table_outside_cannot_be_reached_by_its_id", "raw.REFUSED"),
    ),
    Bug(
        "map-shows-all-names",
        "A team's token is told of all tables.",
        [
            Edit(
                "crates/protocol/src/access/redaction.rs",
                "set.tables.retain_mut(|table| self.shows(table)",
                "@ || true",
            )
        ],
        RustTest(PREFIX_TESTS, "no_form_of_the_map_shows_a_name_outside", "ClusterMap"),
    ),
]
