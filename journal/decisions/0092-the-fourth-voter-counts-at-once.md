# 0092: The fourth voter counts at once, and the rules as built in the model

**Problem.** [084](0084-entries-beyond-a-promotion.md) left a hole. A new leader can commit its predecessor's promotion of a fourth voter only through an entry of its own, which two of five then
committed alone. Two old disks could forget it. And neither that rule nor [those for rollbacks](0044-rollbacks.md), as they were built, had been tried in the exhaustive model.

The model, a throwaway program, got a new part: three voters, a learner, its promotion, and any two disks that go back to any earlier moment. It found 084's first case and this hole, each in eight steps.

| option | |
|---|---|
| `recover` names all voters at once, and `regrowth.rs` goes | Not built. A shard would need a majority of nodes and a finished copy before it serves, where one node is enough today. |
| Two may recover together only once the four have committed a second change | Not built. It is the simplest, but two reboots just after the promotion would need `recover`, which a story forbids. |
| A commit stops at the promotion | Fails in the model, in nine steps. A third voter with a later term and no promotion outranks all that is left. |
| The fourth counts as soon as its promotion is in a log, as in Raft's paper | Fails, in eight steps: the fourth is elected, and a voter that recovers does not know to ask it. |
| The same, but it does not stand | Gets stuck with one node dead, if the fourth has the longest log. |
| **The same, and it votes for any log** | Kept. Any three of the four include two of the three, so its vote only records the term on a sound disk. |

That replaces two special cases, the vote that was held for a second one and 084's wait, by telling the Raft library who counts. It also mends an outage that the model found in the old rule:
with one voter dead, a fourth that had a newer leader's entry refused the only candidate.

The rule holds in every state with one election, a push and two old disks (18 million states), and with two elections and no push (126 million). With one old disk, or one node dead, a commit can always be reached (1.8 million).

**Changed test.** `a_voter_takes_no_entry_beyond_the_promotion_of_a_fourth_until_that_is_committed` named the mechanism. It keeps its faults, and now requires that the two commit nothing beyond the promotion.

## The rules for rollbacks, as built

The model was changed to follow the product wherever the two differed:

- Appends match by term, and a follower halts when one term shows two reigns. The model had cut its log.
- The catalog keeps one claim. A report may be late, and replaces that claim only if it covers it or has checked it. A replica is held to the catalog's first answer.
- A follower commits early, and takes any position that it holds for committed if a peer or a client shows it.
- A claim is held only if its history is the state's own or one that it replaces.

All nine checks hold, with up to three restored disks, two runs of `recover` and 13 million states: no client misses its own push, no new client reads a state older than the catalog's record,
no alarm is false, and the shard can always either serve or halt. Without the halt, or with a report that has checked an earlier record, the model finds a wrong answer in 11 and 12 steps.

A reign of 32 bits that counts only with its term is the model's reign, unless two leaders of one term draw the same. Then it finds a wrong answer in seven steps. That takes a
rollback of a majority and then one chance in four billion, and we accept it.

**Still held only by the simulator:** the catalog's own rollback, rollbacks during changes of members, and the rule for the first push after `recover`.
