"""Data that is deleted though it may be the last copy."""

from planted.bug import GROUP, Bug, Edit, story

BUGS = [
    Bug(
        "checkpoint-is-its-head",
        "A checkpoint without its log is judged by its head, though its pieces have later pushes.",
        [Edit("crates/replica/src/erasure/contents.rs", "end.index > head.position.index", "@ && false")],
        story(
            "erasures",
            "a_checkpoint_without_its_log_is_judged_by_its_newest_piece",
            "a push is given up in silence",
        ),
    ),
    Bug(
        "copy-overwrites-what-it-lacks",
        "A new replica takes the place of files without looking whether it holds their pushes.",
        [
            Edit(
                "crates/replica/src/erasure/contents.rs",
                "it.index == 0 || successor.has_entry(it)",
                "true || @",
            )
        ],
        story(
            "erasures", "a_recover_that_has_lost_pushes_can_be_undone", "the last copy of a push is erased"
        ),
    ),
    Bug(
        "damaged-entry-costs-the-rows",
        "A replica drops its sound rows because it cannot read an old entry for another.",
        [Edit(f"{GROUP}/log.rs", "Err(Damaged) if ", "@false && ")],
        story("damage", "a_damaged_entry_does_not_cost_the_rows_that_have_it", "given up|does not catch up"),
    ),
]
