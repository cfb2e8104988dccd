# 3033: A team's refused push kept no rows, and anybody else's kept all

**Found by** the testers of guards and of leads. A team repeated a push that was too large to read, and all 200 of its rows expired. With a plain token, one such push stopped all expiry on its shard for 30 days.

**Cause.** The only entry for unread IDs kept every table for the longest lifetime. So that a team could not do that to others, its IDs were thrown away. A push that named a barred table lost its other IDs likewise.

**Fix.** A node notes which tables' IDs did not fit, and `KeepTables` holds each for its own lifetime. If even that is unknown, it holds all tables of the token. A barred push keeps the IDs of its own tables.

**Cost.** Until an upgrade is finalized the old entry is used, for teams too.

**Tests.** `a_push_whose_tables_are_unknown_keeps_those_of_its_team_and_no_others` and `a_push_whose_ids_were_not_read_keeps_no_other_tables_rows` hold the two halves.
