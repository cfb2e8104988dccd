"""Bugs by which a copy misses a change, keeps a row that is gone, or goes back."""

from planted.bug import Bug, Edit, PythonTest, RustTest

DIFFERS = "the copy differs"
MODEL = RustTest("crates/table/tests/changes.rs", "a_reader_ends_with_the_rows_of_the_shard", DIFFERS)


BUGS = [
    Bug(
        "expiry-is-no-change",
        "Readers of changes are not told of rows that expire.",
        [
            Edit(
                "crates/table/src/rows.rs",
                "note(index, *table, &expired)",
                "note(index, *table, &expired[..0])",
            )
        ],
        MODEL,
    ),
    Bug(
        "forgotten-changes-pass",
        "A replica answers a bookmark though it has forgotten some changes since.",
        [Edit("crates/table/src/changes.rs", "kept.from = run.index + 1", "kept.from = run.index")],
        MODEL,
    ),
    Bug(
        "half-a-copy-is-served",
        "A follower gives a draft its table's name after the first round.",
        [
            Edit(
                "crates/follow/src/copy.rs",
                "self.pair.is_draft() && level_at.is_some()",
                "self.pair.is_draft()",
            )
        ],
        PythonTest(
            "tests/serving/test_follow_whole.py", "test_lookups_find_a_whole_copy_or_none", "were not found"
        ),
    ),
]
