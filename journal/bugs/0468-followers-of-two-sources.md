# 0468: Followers of two sources fenced each other

**How it showed.** The first exited at its source's next new table.

**Cause.** The right to take up new tables was one writer's name for all sources.

**Fix.** That name now holds the source's ID.

**Cost.** A follower of an earlier release is fenced only by its tables' names.

**Test.** `test_followers_of_two_sources_run_side_by_side`.

**Attacked.** Run: clusters and a copy that a build from before this change had written were restarted with this one. The follower became equal, took up a new table, and its successor resumed. A follower of 0.2.0 itself was not run; it cannot connect to this release.
