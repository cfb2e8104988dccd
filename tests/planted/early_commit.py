"""Bugs that let a follower take an entry for committed too early."""

from planted.bug import REPLICA, Bug, Edit, RustTest, Seeds

EARLY = "crates/replica/src/trust/early_commit.rs"
NO_MAJORITY = RustTest(EARLY, "nothing_is_committed_early_by_two_that_may_be_no_majority", "committed early")

BUGS = [
    Bug(
        "early-commit-of-many",
        "A follower commits what it has synced, though it and the leader are two of four or five.",
        [Edit(EARLY, "members.voters.len() == 3", "members.voters.len() >= 3")],
        Seeds("a push is acknowledged before a majority has synced it"),
    ),
    Bug(
        "early-commit-past-a-change",
        "A follower commits early what comes after a change of members.",
        [Edit(EARLY, "append.end.index < index", "@ || true")],
        NO_MAJORITY,
    ),
    Bug(
        "early-commit-at-once",
        "A follower commits early straight after its start, when it may not know the present lives.",
        [Edit(EARLY, "self.awaited_round.is_none()", "(@ || true)")],
        RustTest(EARLY, "nothing_is_committed_early_that_came_before_a_voter_had_answered", "after a start"),
    ),
    Bug(
        "floor-from-first-answer",
        "A floor goes by what a witness said while it could still commit an earlier life's append.",
        [Edit(f"{REPLICA}/trust/recovery.rs", "testimony.life == earlier", "testimony.life >= earlier")],
        RustTest(
            f"{REPLICA}/trust/recovery.rs",
            "only_what_a_witness_says_once_it_knows_the_new_life_bounds_the_floor",
            "lowers the floor",
        ),
    ),
]
