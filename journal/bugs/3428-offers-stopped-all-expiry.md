# 3428: A team's offers stopped the expiry of all tables

**Found by** the review of known limits.

**How it showed.** A token offered a push every few seconds and never sent it. No row of the shard expired.

**Cause.** An offer names no table, so the sweeps of all tables waited for it.

**Fix.** The leader awaits pushes by team, and a sweep lags only in the tables that the team may write. For a token without a prefix those are all tables, and that must stay: its offers cannot be told from those of a worker whose link loses large packets, whose rows may not expire.

**Test.** `tests/test_team_bounds.py::test_a_teams_offers_keep_its_own_rows_alive_and_no_others`. It replaces an expected failure which wanted the offering token's own rows to expire.

**Cost.** A lagging sweep lists the tables concerned.
