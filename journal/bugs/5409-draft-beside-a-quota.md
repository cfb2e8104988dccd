# 5409: A draft held a team's rows outside its quota

**Found by** the tester of guards (S104).

**How it showed.** A draft of 27 MiB stayed beside a quota of 1 MiB, since its rename was refused for ever.

**Cause.** A draft's name is outside every prefix, and the final name was judged only at the end.

**Fix.** Each start or resumption of a draft checks the final name against the quotas, and drops the draft if one covers it.

**Tests.** `test_a_table_under_a_quota_leaves_no_draft`.
