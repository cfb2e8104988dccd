# 0732: A follower can stay behind while the load fills its leader's room for entries

**How it showed.** In the simulator, beside [730](0730-a-smaller-and-slower-node.md), with 2,000 bytes of room on every node and no fault but one restart. In 3 of 32 runs the restarted follower stayed behind, once at 10,866 of 13,737 after a minute.
Its lag grew all that time, and the leader never waited for it. It caught up when one of the two workers left. Four runs with twice the room did not show it, and it has not been tried with real nodes.

**Cause.** Not found. The leader's wait of [627](0627-a-follower-with-less-room.md) is only for a follower with less room than its own.

**Fix.** None: it is open, and none has been tried.

**Test.** `a_follower_with_its_leaders_room_catches_up_under_a_load_that_fills_it` is expected to fail.

**Since mended.** See [785](0785-a-window-sized-by-the-wrong-entries.md).
