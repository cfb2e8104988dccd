# 0372: A regrowing shard of five shows pushes that two disks hold

**How it showed.** In `second-fault-five` with seed 642057, a shard had three voters of five after `recover`. A pull showed a push that was never acknowledged. Two disks were wiped, and after a second
`recover` that push was gone. It ended in doubt, and nothing acknowledged was lost. It broke 2 of 4 repeats on da9b1c2, and 1 of 4 on ba21fdd.

**Cause,** by reading. [140](0140-a-minority-acknowledged.md) holds the answer back until three replicas know of a push, but two of the three voters still commit and apply it.

**Mended** in [380](0380-three-of-five-show-what-three-hold.md). It was found too late to try a fix. The leader could commit a client's entry only once a majority of the full count has it, while changes of members go on as now.

**Test.** `test_what_a_regrowing_shard_of_five_has_shown_outlasts_two_disks`.
