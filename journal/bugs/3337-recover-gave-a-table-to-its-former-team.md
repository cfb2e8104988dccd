# 3337: `recover` gave a table back to its former team

**Found by** the tester of the guards.

**How it showed.** `ads.t` was renamed to `feed.t`, and that team wrote rows. After a rollback of the catalog and `recover`, the `ads.` token read them. A quota was gone too.

**Cause.** A table always kept the name that it had in the map with the highest version, and only that map's quotas were kept.

**Fix.** A rename wins over a table that is as it was created. Any other difference of names needs `--name` ([3340](../decisions/3340-two-lines-of-maps.md)). Each prefix gets its lowest quota, which the plan shows.

**Tests.** `test_a_table_stays_with_its_new_team_and_under_its_quota`, `test_the_operator_chooses_between_two_names`.

**Cost.** `recover --yes` may ask for a name where only one line has renamed the table.
