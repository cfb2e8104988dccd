"""Bugs by which replicas evict different rows, or a cut or a follower misses an eviction."""

from planted.bug import Bug, Edit, RustTest, Seeds

EVICTION = "crates/table/src/store/eviction.rs"
TESTS = "crates/table/tests/lifetimes/eviction.rs"
MODEL = "no_lifetime_and_no_change_of_it_passes_the_size_or_parts_replicas_cuts_and_followers"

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
    Bug(
        "cut-misses-evictions",
        "A row that is evicted after a cut is not put aside.",
        [Edit(EVICTION, "self.preserve(ids.clone(), cuts);", "")],
        RustTest(TESTS, MODEL, "a cut has changed"),
    ),
    Bug(
        "eviction-is-no-change",
        "Readers of changes are not told of evicted rows.",
        [Edit("crates/table/src/changes.rs", "evicted.sort_unstable();", "evicted.clear();")],
        RustTest(TESTS, MODEL, "the follower differs"),
    ),
]
