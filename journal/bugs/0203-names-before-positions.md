# 0203: Writers that had room did not fit a cluster of the same size

**How it showed.** Writers took names until the room for names was full, and then each pushed a batch. An empty cluster of the same size refused the snapshot: "no room for more writers".

**Cause.** A name is let in only while a quarter of the room is free. A restore gave each name its positions before the next name, so it reached that mark sooner than the source had.

**Fix.** It gives all names first.

**Test.** `test_writers_that_had_room_in_a_cluster_have_room_in_one_like_it`.

**Cost.** Each name is sent once more.

**Attacked.** Any cluster with less room, or with the old tables in it, still refused. [240](0240-the-writers-room-refused-a-restore.md) takes the place of this fix, and keeps its test.
