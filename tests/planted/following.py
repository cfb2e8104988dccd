"""Bugs by which a copy misses a change, keeps a row that is gone, or goes back."""

from planted.bug import Bug, Edit, PythonTest, RustTest

FEED = "crates/admin/src/feed.rs"
ENDS = "crates/follow/src/ends.rs"
COPY = "crates/follow/src/copy.rs"
OVERWRITES = Edit(ENDS, "if standing == Standing::Occupied", "@ && false")
DIFFERS = "the copy differs"
MODEL = RustTest("crates/table/tests/changes.rs", "a_reader_ends_with_the_rows_of_the_shard", DIFFERS)
ORDER = "test_its_place_is_saved_after_the_rows_and_what_it_has_seen_before"


def scripted(name: str, says: str) -> RustTest:
    return RustTest("crates/admin/tests/feed.rs", name, says)


def real(name: str, says: str) -> PythonTest:
    return PythonTest("tests/serving/test_follow.py", name, says)


def setback(name: str, says: str) -> PythonTest:
    return PythonTest("tests/serving/test_follow_setbacks.py", name, says)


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
        "feed-shows-no-claim",
        "A reader that turns to another replica may get older rows than it has.",
        [Edit(FEED, ".for_each(|(feed, _)| add_claim(", ".take(0)@")],
        scripted("no_page_is_older_than_one_that_was_seen", "an older page"),
    ),
    Bug(
        "feed-outlives-its-history",
        "A reader keeps its bookmark though `recover` has lost what it has read.",
        [Edit(FEED, "ClaimFate::Lost | ClaimFate::Unknown =>", "ClaimFate::Lost => feed.seen = None, _ =>")],
        scripted("it_starts_over_when_what_it_has_seen_is_lost", "a lost history"),
    ),
    Bug(
        "bookmark-before-rows",
        "A follower saves its bookmark before the rows up to it.",
        [Edit(COPY, "pages.push((request,", "shard.feed = feed; @")],
        real(ORDER, DIFFERS),
    ),
    Bug(
        "rows-before-claim",
        "A follower sends rows before it has saved how new they are.",
        [Edit(COPY, ">= HEARTBEAT {", "@ self.save_rows(&changes).await?;")],
        real(ORDER, "before their claim"),
    ),
    Bug(
        "leftovers-stay",
        "A follower that starts over does not look for rows that have vanished.",
        [Edit(COPY, "(None, Leftovers::Possible)", "(None, Leftovers::None)")],
        real("test_it_starts_over_on_a_new_table_without_emptying_the_copy", DIFFERS),
    ),
    Bug(
        "follower-takes-no-name",
        "A second follower does not fence the first.",
        [
            Edit(
                "crates/follow/src/writer.rs",
                "self.ends.destination.under_name(&self.name, PATIENCE).await?",
                "self.ends.destination.clone()",
            )
        ],
        real("test_a_second_follower_fences_the_first", "to be fenced|has gone back"),
    ),
    Bug(
        "copy-loss-unnoticed",
        "A follower goes on from its bookmarks though `recover` has cost the copy some rows.",
        [Edit("crates/follow/src/resume.rs", "histories(destination)", "@ & 0")],
        real("test_it_starts_over_when_a_shard_of_the_copy_is_lost", DIFFERS),
    ),
    Bug(
        "copy-taken-for-original",
        "A follower with swapped addresses takes up a copy that appears after its start.",
        [Edit(ENDS, "self.check_direction(client, &original).await?;", "None;"), OVERWRITES],
        real(
            "test_a_follower_with_swapped_addresses_never_writes_to_the_source", "trained rows were deleted"
        ),
    ),
    Bug(
        "bookmark-outlives-recover",
        "A follower goes on from its bookmark though `recover` has undone deletions that it made for room.",
        [Edit("crates/follow/src/room.rs", "!changes.deleted.is_empty()", "@ && false")],
        setback("test_rows_that_were_deleted_for_room_return_with_a_recover_of_the_source", DIFFERS),
    ),
    Bug(
        "copy-rounds-unasked",
        "A follower writes a float32 table into a float16 copy that it finds.",
        [Edit(ENDS, "[Storage::Float32, ", "@Storage::Float16, ")],
        setback("test_a_follower_whose_only_copy_would_round_exits", "to refuse to round"),
    ),
    Bug(
        "lag-of-an-unheard-copy",
        "A follower vouches for a copy whose cluster it does not hear.",
        [Edit("crates/follow/src/metrics.rs", "<= MAX_BLINDNESS", "@ || true")],
        setback("test_the_lag_is_infinite_while_the_destination_is_not_heard", "the lag to be unknown"),
    ),
    Bug(
        "follower-overwrites-rows",
        "A follower takes a table that has rows of its own for its copy.",
        [OVERWRITES],
        PythonTest(
            "tests/serving/test_follow_mistakes.py",
            "test_a_table_that_appears_later_takes_no_rows_of_its_namesake",
            "the complaint",
        ),
    ),
]
