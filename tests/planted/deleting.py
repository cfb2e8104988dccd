"""Data that is deleted though it may be the last copy."""

from planted.bug import GROUP, Bug, Edit, story

BUGS = [
    Bug(
        "damaged-entry-costs-the-rows",
        "A replica drops its sound rows because it cannot read an old entry for another.",
        [Edit(f"{GROUP}/log.rs", "Err(Damaged) if ", "@false && ")],
        story("damage", "a_damaged_entry_does_not_cost_the_rows_that_have_it", "given up|does not catch up"),
    ),
]
