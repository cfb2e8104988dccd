# 1196: Three stories had been eased by the fixes that made them pass

**How it showed.** In a second reading of the stories that took the place of three replayed seeds, for [951](../bugs/0951-the-catalog-was-handed-to-a-slow-node.md), [953](../bugs/0953-a-slow-leader-kept-its-shard.md) and [1040](../bugs/1040-an-offer-shrank-while-it-waited.md).

**Cause.** The commits with the fixes also gave the workers a longer step, 20 ms for 10 in the first two and 100 ms for 10 in the third. That of 953 also watched for a new election for 35 s instead of 40.

**Fix.** All three are again as they were first written. The fixes did not need the change.

**Cost.** They take about a minute of CPU time together, in a release build.

**Test.** So written, each passes, and fails when its fix is switched off.
