"""Bugs by which replicas evict different rows, or a cut or a follower misses an eviction."""

from planted.bug import Bug, Edit, RustTest, Seeds

EVICTION = "crates/table/src/store/eviction.rs"
TESTS = "crates/table/tests/lifetimes/eviction.rs"

BUGS = [
    Bug(
        "ties-by-place",
        "Which of two equally cold rows goes depends on where a replica keeps them.",
        [Edit(EVICTION, "mix(slot.id)", "mix(slot.row() as u64)")],
        RustTest(TESTS, "a_copy_evicts_the_same_rows", "left == right"),
    ),
    Bug(
        "evicts-the-warmest",
        "A full table evicts the rows that were pushed last.",
        [Edit(EVICTION, "rank(*heat, capacity.evict)", "!@")],
        Seeds("the wrong rows were evicted", "--evictions"),
    ),
]
