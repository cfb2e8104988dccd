# 0175: No leader was elected while a survivor's syncs took half a second

**How it showed.** The leader died, and one of the two others needed 0.5 s or more for a sync. The term rose by one a second, and no push was saved.

**Cause.** A vote takes the candidate's sync and then the voter's. The wait for it was capped at under a second, so the candidate had always stood again when the vote came.

**Fix.** Each replica counts the terms that it has seen begin since one came to a commit. From the third on, its wait after a new term doubles each time, up to about half a minute (`consensus/election.rs`).
Voters count too, or a quick one would end the election that a slow one is about to decide. A trial vote that fails changes no term, and is repeated as soon as before.

**Tests.** `test_a_leader_is_elected_though_one_disk_is_slow`, and the story `a_leader_is_elected_though_every_sync_outlasts_the_timeout`.

**Cost.** After three or more terms in vain, for whatever reason, the next election comes later, by about as long as those took together.

**Attacked.** The runs of [250](../decisions/0250-a-minority-that-keeps-its-faults.md) give a minority syncs of up to 8 s, and found no long election, but [a handover that kept failing](0255-handing-the-catalog-to-a-slow-disk.md). After 400 s of such syncs on all nodes, service was back within 11 s of their end.
