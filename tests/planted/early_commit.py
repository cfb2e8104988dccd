"""Bugs that let a follower take an entry for committed too early."""

from planted.bug import Bug, Edit, Seeds

EARLY = "crates/replica/src/trust/early_commit.rs"

BUGS = [
    Bug(
        "early-commit-of-many",
        "A follower commits what it has synced, though it and the leader are two of four or five.",
        [Edit(EARLY, "members.voters.len() == 3", "members.voters.len() >= 3")],
        Seeds("two entries are committed at one index"),
    ),
]
