# 0461: The lag did not count what the destination had lost

**How it showed.** After a `restore` or a `recover` at the destination, the copy lacked a push of 20 s ago and the lag was 10 s.

**Cause.** The time at which the copy was last level was never taken back.

**Fix.** That time is kept with the copy's ID and the destination's histories. A loop of its own asks the destination's catalog each second, and the lag is infinite unless both still hold in that map. So it does not matter what the table's task is waiting for. A follower that has not heard the destination for 5 s cannot know, and says infinite too.

**Cost.** One request a second. While the destination is down, the lag is infinite where it used to rise.

**Test.** `test_the_lag_counts_what_the_destination_has_lost`, `test_the_lag_is_infinite_while_the_destination_is_not_heard`, the scenario `follow-lag`, and the planted `lag-of-an-unheard-copy`.

**Attacked.** Only read, and its tests run. Nothing was found.
