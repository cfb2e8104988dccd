"""Bugs that let a follower take an entry for committed too early."""

from planted.bug import GROUP, REPLICA, Bug, Edit, RustTest, Seeds, story

EARLY = "crates/replica/src/trust/early_commit.rs"
NO_MAJORITY = RustTest(EARLY, "nothing_is_committed_early_by_two_that_may_be_no_majority", "committed early")

BUGS = [
    Bug(
        "early-commit-of-many",
        "A follower commits what it has synced, though it and the leader are two of four or five.",
        [Edit(EARLY, "members.voters.len() == 3", "members.voters.len() >= 3")],
        Seeds("two entries are committed at one index"),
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
    Bug(
        "early-commit-of-old-term",
        "A follower commits early an entry of an earlier term, which a later leader may replace.",
        [Edit(EARLY, "append.end.term == append.term", "(@ || true)")],
        RustTest(EARLY, "two_of_three_voters_commit_an_entry_of_the_leaders_term", "an earlier term"),
    ),
    Bug(
        "early-commit-unsynced",
        "A follower commits early what is not yet on its disk.",
        [Edit(EARLY, "end.index <= synced_index", "@ || true")],
        RustTest(EARLY, "two_of_three_voters_commit_an_entry_of_the_leaders_term", "before it is synced"),
    ),
    Bug(
        "forged-claim-commits",
        "A replica takes an entry for committed on a client's word, without a signature.",
        [Edit(f"{GROUP}/queries.rs", "cx.is_genuine(self.shard, signed)", "(@ || true)")],
        story("rollbacks", "a_forged_claim_commits_nothing", "a forgery is believed"),
    ),
]
