# 3914: Writers lacked room after a restore

**Found by** the tester of features in pairs.

**How it showed.** After a restore, 21 of a team's 33 writers could not resume, though 45 fit. If the team had dropped its tables first, the restore blocked all of them.

**Cause.** `resume` first names the replaced tables, and the shards reserved room in those too. And a team's restore was judged by the room for the visible tables, of which there were none.

**Fix.** A node leaves dropped tables out of a reservation. A restore is judged by the room that there will be once its tables are in place.

**Test.** `test_room_of_restored_writers.py`.
A unit test demanded that a restore's third table be refused, though creating that table would have made room for it. It now demands that a restore let in no more writers than its first bound.
