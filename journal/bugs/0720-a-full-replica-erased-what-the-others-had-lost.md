# 0720: A replica without room erased the pushes that the others had lost

**How it showed.** In an attack on [635](0635-a-node-that-could-not-load.md). Two voters went back to old disks with their marks, and a new job took them past the end of the third's log. That one was cut off, and had no room to load. When the cut ended it erased its log for a copy, and nothing halted, with 12 seeds of 12.

**Cause.** A higher commit index was taken to show that the sender holds all of this log. The replica acted on the first status, before it had answered with its own claim.

**Fix.** It waits until its answers have had time to reach that sender, by the rounds that the sender echoes. One that lacks the claim has halted by then, and sends no more statuses.

**Cost.** Such a copy begins a few ticks later. An echo shows that a note was read or lost, so the gap remains if all those answers are lost while later frames arrive.

**Test.** `a_replica_without_room_to_load_keeps_the_pushes_that_the_others_have_lost`, and the planted bug `full-replica-copies-unheard`.

**Attacked.** With a new story. The gap was real, and the round was never reset. A question and its answer have replaced the wait ([741](0741-an-echo-was-taken-for-an-answer.md)).
