# 0785: A follower stayed behind because its window was sized by the wrong entries

**How it showed.** As [732](0732-an-equal-follower-stays-behind.md): a restarted follower with its leader's room was at 10,866 of 13,737 after a minute.

**Cause.** The window counts appends, and was sized by the newest entry. A follower that lags is sent old ones. After a small new entry, eight large old ones went out: 5,000 bytes for a room of 4,000.
The follower dropped the last, and the leader lost two turns in finding the place again. It then sent a whole window at once, and so caused the next drop.

**Fix.** For a follower that lags, the leader counts how many of the appends that it is about to send will be taken (`replica/group/windows.rs`). It counts again at each confirmation, since the library then fills the window by itself.
With three quarters of the room or more, a follower now makes up for 2 s in under 3 s, with no drop.

**Tried.** Twice as many appends, since they may be only half full. A follower with a tiny log then dropped three times as many, and took twice as long.

**Cost.** For a follower that lags, a walk over the entries of one window at each turn and each confirmation. Its time was not measured.

**Test.** `a_follower_with_its_leaders_room_catches_up_under_a_load_that_fills_it`. It now allows 10 s in place of 60, with the same restarts and the same bound, because its 80 runs took three minutes.
Without the fix it still fails, at 2,767 of 3,315.

**Attacked.** Ten seconds are stricter about the first catch-up, but would miss a chain of drops that begins later. All 80 runs passed when they were checked every 10 s for a minute, and every fifth restart is now watched for that long.
An equal follower also caught up within 8 s in 16 other settings of disks, distances, losses and durability, with three seeds each. Nothing was found.
