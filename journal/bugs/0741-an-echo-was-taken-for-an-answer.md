# 0741: A replica without room took an echo for an answer

**How it showed.** In an attack on [720](0720-a-full-replica-erased-what-the-others-had-lost.md). The links of the replica without room worked one way at a time. It erased the pushes that the others had lost, and nothing halted.

**Cause.** It took an echoed round to show that the others had read its claim. They had echoed other frames. It also kept the first such round for good, so a second time it would not have waited at all.

**Fix.** It asks whether the sender holds its newest committed entry (`IsHeld`), and erases its log only at the answer. One that lacks the entry halts. No state is kept.

**Cost.** Two new messages, and one round trip before such a copy.

**What is left.** An entry that is more than 1,024 leaders old passes for held here, as it does for any member that lags so far. Otherwise the replica could never catch up.

**Test.** `a_replica_without_room_keeps_its_pushes_though_its_answers_are_lost`, and the planted bug `full-replica-copies-unheard`.

**Attacked.** By reading, for answers that are lost, repeated or late: each status asks again, and an answer counts only for the entry that the replica would still ask about. What is left has a story ([887](0887-pushes-that-nobody-can-check.md)).
