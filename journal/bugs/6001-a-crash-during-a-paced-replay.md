# 6001: Half a minute after a member's return, one crash stopped all pushes (H110)

**Found by** the tester of known issues.

**How it showed.** A follower was cut off for 70 s from servers at about 80% load, and the other was killed 35 s after its return. Nothing was saved for 5.0, 7.3 and 11.3 s. Servers of 0.4.0 had caught up.

**Cause.** A replay backed off as soon as any push had waited 250 ms. A few workers with short windows always wait that long behind a replay, though no backlog builds up.

**Fix.** A replay gets one window in the time for which pushes wait, and gives way only as they pile up ([6000](../decisions/6000-a-returning-member-takes-a-copy.md)). The member had caught up in each of three runs, and pushes stalled for 0.6, 0.7 and 0.1 s.

**Cost.** Such workers slow down until the member is back. They saved 18 to 19 pushes a second of the 36 offered, against 24 to 30 before and 18 with 0.4.0.
Where pushes do pile up and the rows are large, a replay is as slow as before, and that stays a known issue.

**Test.** `test_a_crash_half_a_minute_after_a_return_stalls_no_push`, and `a_replay_gets_one_window_for_each_wait_of_the_pushes_and_always_gains`.
