# 3340: One table in two lines of maps

> **Superseded** by [4260](4260-catalogs-are-never-merged.md). Two lines of maps are no longer merged.

A catalog that was rolled back uses its versions again, for other changes. `recover` compared them all the same, which deleted rows
([3336](../bugs/3336-recover-undid-an-alter.md)) and gave rows to another team ([3337](../bugs/3337-recover-gave-a-table-to-its-former-team.md)).

A three-way merge needs the table as it was where the lines parted, and no node keeps that. These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| The operator picks one line. | It undoes the other line's changes to unrelated tables and settings. |
| Each setting records the claim that last changed it. | It is exact, but changes the stored map, and does nothing for a cluster at level 1. |
| A name in the other line's former names is the older. | A rename back, and then freeing the name, fools it. Swaps leave no former names. |
| A table with two names is set aside under a third. | It stops both teams' jobs, and the operator must choose anyway. |
| Merge by what the table already records. | Chosen. |

A table records which aspects have ever been altered, whether its rate was set, and whether it has changed at all. What was never changed is older than what was.
Where both lines have changed a setting, a lifetime has a side that deletes nothing, and so has a quota. A name and a rate have none, so `recover` asks.
A lifetime spares the rows of both lines even if only one has changed it ([3555](../bugs/3555-recover-revived-a-bound.md)).
The optimizer's other settings and the wire come from one line, which the plan shows.

A change that no answering node remembers is still undone. The plan now says so.
