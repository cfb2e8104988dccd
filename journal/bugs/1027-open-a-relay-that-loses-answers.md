# 1027: Open: a relay that loses answers passes for a way to the leader

Since fixed: see [3642](3642-a-relay-lost-its-answers.md).

**How it showed.** `embedps-sim --lasting --seed 41001025` fails with "a sound majority does not serve". It takes three cuts around one leader: from a worker, from one follower on the lane for entries, and to the other on the lane for small notes.
The worker's pushes are saved through the second follower, but their answers reach it only when they happen to leave with another worker's entries. The other worker is served.

**Cause.** A leader gives way if no follower can pass pushes on. A follower knows that only of its own lane to the leader, and nothing measures the way back.

**Fix.** None. Two were weighed, and not built:

- A follower could say that it cannot relay when answers are overdue. But they are under overload too, and here some do arrive. A busy cluster would keep electing.
- Answers could take the lane for entries. They would then wait behind large pushes in every run, and a cut of that lane would do the same as this one.

Real nodes replace a connection that carries nothing, which the simulator does not, so such a cut of one lane should seldom last.

**Test.** `a_worker_is_served_though_one_relay_cannot_send_and_the_other_loses_answers` is expected to fail.
