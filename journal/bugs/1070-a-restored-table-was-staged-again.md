# 1070: `recover` left a restored table staged, so that it was dropped

**How it showed.** By reading, and then in a story. The catalog's disks went back to the middle of a restore that had since ended, and no node had the later map any more. Only the shards knew that the table was in place.
After `recover` it was staged again, and its name led to the old table. A staged table is dropped after the lease, with all that was pushed to it.

**Cause.** A shard reported only tables whose ID its node's map lacked, and a staged table has its ID there. The chosen node judged a rival map of its own in the same way. Only the plan knew the difference.

**Fix.** All three ask whether the map has the table in place (`TableSet::has_in_place`).

**Cost.** None. As with any table that is kept, the old one stays too, and one of the two gets another name.

**Test.** `recover_keeps_a_restored_table_that_the_catalog_takes_for_staged` and `a_table_that_a_rival_map_has_in_place_does_not_stay_staged`. Both fail without the fix. Planted: `restored-table-staged-again`.
The two older stories of a catalog that goes another way now share their steps with the first, and also demand that the table is in place.

**Attacked.** By a story with rows in both tables, in which only some shards keep the last step. The restored table is in place with its rows on every shard, also where it had stayed staged. But its name went to the old one: [1131](1131-a-remnant-kept-the-name.md).
By reading, a table that the plan keeps could undo a later rate that only the chosen node's log had. [1130](1130-recover-took-a-rate-back.md) mends that. The two older stories have the same steps and one more demand, so they are stricter.
