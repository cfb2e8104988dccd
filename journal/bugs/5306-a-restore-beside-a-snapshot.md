# 5306: A restore made a snapshot lack a table in silence, or fail for all teams

**How it showed.** The tester of backups restored a table to another width during a snapshot, which then succeeded without it and told Python nothing (W118). The tester of guards failed the backup of all teams with one team's restore (S102). Shared files also kept rows of a table that was left out, which pandas read (K23).

**Cause.** A restore was recognized only by the origin, which another definition changes. Nothing recorded who had restored a table.

**Fix.** The map's record of loads now tells a restore, and at level 4 the map notes a team that stages tables. A team's restore costs a wider snapshot only that table. Every interface warns of what a snapshot lacks, and shared files are drafted anew without it.

| Option | Verdict |
|---|---|
| Keep the replaced table until the cut is read | Not built. The snapshot would be whole, but the rows must go when a push or `--drop-first` needs their memory, so the other rule is needed anyway. |
| Leave out every restored table | It needs no level. But an operator who restores beside a snapshot of their own would get a success in place of the documented failure. |
| Have the team's restore wait | A roll-back would wait for minutes behind each backup. |
| Record the team | **Chosen.** Until `finalize`, a team's restore still fails the snapshot. |

**Test.** `tests/backups/test_snapshots_beside_drops.py`.
