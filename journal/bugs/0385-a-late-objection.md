# 0385: An objection after a majority had retired gave the wrong advice

**How it showed.** In the simulator, three unreadable replicas of five came back between the rounds of a roll call, and saved pushes. Their leader objected as three others retired. The order was refused
with "it still serves" and a hint at `--force`, and the shard was down.

**Cause.** The nodes retire independently ([375](0375-a-refused-recover-had-stopped-the-shard.md)).

**Why the refusal stays.** The objector has saved pushes that the plan lacks, so going on would lose more than was printed. Asking all first only moves the race to the next round, and a retired replica
has applied its log's uncommitted end, so it cannot come back. The shard was down before the order and is down after it, and nothing is lost. A new plan has another source, which the operator must accept.

**Fix.** The harm was the advice, since forcing could lose those pushes. A refusal in the second round now says that others may have stopped, and to run `recover` again.

**Cost.** None.

**Test.** `a_late_objection_keeps_the_newer_pushes_and_asks_for_another_recover`, whose second `recover` must lose nothing.

**Attacked.** By reading, and by running its story. Nothing was found.
