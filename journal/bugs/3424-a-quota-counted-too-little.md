# 3424: A quota counted less than the nodes reserve

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** Tables of few, wide rows reserved 248 MiB under a quota of 10.

**Cause.** The quota counted `max_rows`, and each shard reserves at least 64 rows more.

**Fix.** It sums `TableSpec::reserved_bytes` over the shards, with their counts and what an empty table takes. Logs of level 1 keep their verdict, and the leader applies the new one first.

**Test.** `tests/test_team_bounds.py::test_a_team_reserves_no_more_than_its_quota`.

**Cost.** A team may be over its quota after the upgrade. It can then train, restore and shrink, but not grow.
