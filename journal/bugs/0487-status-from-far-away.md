# 0487: `status` called a healthy cluster down from 600 ms away

**How it showed.** "No node answers", while a client pushed over the same path.

**Cause.** Connecting and asking take four round trips, and had 2 s together.

**Fix.** The first question has 5 s. Every later one gets, on top of its own time, twice what the quickest connection has taken. So a paused node in a cluster nearby still costs 2 s.

**Cost.** If every given address hangs, the command fails after 5 s and not after 2.

**Test.** `test_status_from_far_away_finds_a_healthy_cluster`.

**Attacked.** By reading, and by running its test. Nothing was found.
