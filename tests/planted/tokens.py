"""Bugs that let a token do more than its role allows."""

from planted.bug import Bug, Edit, PythonTest, RustTest

ACCESS = "crates/protocol/src/access/mod.rs"
PREFIX = "crates/protocol/src/access/prefix.rs"
PREFIX_TESTS = "crates/protocol/tests/access.rs"


BUGS = [
    Bug(
        "roles-not-checked",
        "A node carries out whatever an admitted client asks.",
        [Edit(ACCESS, "if self.role < needed", "@ && false")],
        PythonTest(
            "tests/security/test_security.py",
            "test_each_token_does_what_its_role_allows_and_no_more",
            "DID NOT RAISE",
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
]
