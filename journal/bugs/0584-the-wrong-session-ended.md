# 0584: A session was ended before its first push, in place of another

**How it showed.** The byte that [581](0581-a-deaf-leader-removed-a-sound-voter.md) adds to a status changed the course of `more_workers_than_sessions_are_all_served`. One worker lost two sessions in a row while it waited for its first turn, and saved nothing in 20 s.

**Cause.** The leader worked out whom an opening would end from the applied sessions. If that one had a push in the log, it was no longer the least used when the opening was applied.

**Fix.** In that case the opening waits, unless every session may end.

**Cost.** At the limit on sessions, an opening may wait for one more push to be applied.

**Test.** That story, unchanged.

**Attacked.** By reading only. Nothing was found.
