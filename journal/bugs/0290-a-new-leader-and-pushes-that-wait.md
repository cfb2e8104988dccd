# 0290: A new leader let rows expire whose pushes were waiting

**How it showed.** With `expire_after=4`, the disks were full and a push was declined for 10 s. The leader changed, and the disks returned. The client came back after its pause of 8 s, and its row was gone.

**Cause.** Only the leader that had declined a push knew that it waited. Its successor counted seconds at once, as it did after a time without any leader.

**Fix.** A new leader counts no second for 12 s, which is how long it would have waited for such a client. One that finds no table whose rows expire need not wait.

**Test.** The story `a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined`.

**Cost.** Each change of leader puts a shard's expiry off by 12 s, and a shard whose leaders change more often than that expires nothing.

**Attacked.** A second reader kept a new leader from counting for longer than its wait, and a row expired ([352](0352-pushes-declined-before-the-first-second.md)).
