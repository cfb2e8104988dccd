# 0086: No log fills up for a follower that lags

**Problem.** Seed 189 of the simulator's new `--writers` mode never healed, a minute after its writers had ended. Its nodes had logs of 27 KB.

1. A follower fell behind, and still answered. So every replica kept the last election timeout's entries on its disk for it.
2. Those filled the log. The node declined pushes, and its followers dropped appends, for about 300 ms at a time.
3. Dropped appends shrank the leaders' windows to an entry or two, so those followers fell behind too, which led back to 1.

**Wrong guess.** It first looked like plain overload, to be listed as a limit. But the same plan, without the faults, healed in twelve runs of twelve, at a higher load too.

**Choice.** A replica whose log is beyond what it keeps for others frees all that its checkpoint covers. The newest entries stay in memory as before, and the follower takes about as many copies as it did.
Doing so only once the log was full came first. The log was then still full at 15 ticks a second, and the story below failed with its second seed.
Holding back a node's leaders until its followers have caught up was the other idea. It adds a rule, and lets one slow replica slow the workers.

**Result.** In `no_log_stays_full_for_a_follower_that_lags`, one follower is 280 ms away. The workers had 763 to 887 pushes saved in place of about 1,800.
Now they have 1,737 to 1,849, and no log fills.
