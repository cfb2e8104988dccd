# 0067: The retry budget

> **Partly superseded** by [4340](4340-a-late-request-costs-the-same.md). The budget remains, but one other rule now decides when a late push is sent again.

**Problem.** Four rules limited what a client sent again: a budget of hedges, another of rescues ([034](../measurements/0034-thirty-four-machines.md)), the shunning of
replicas that had declined, and the swamped state with its scouts ([040](0040-swamped-clients.md)). The last was asked about in five places, and each new
kind of retry had to remember it. Calls to the catalog had not.

**Choice.** First tries are free, and so is one try for each answer. All else asks `client/src/core/budget.rs`.

| was | became |
|---|---|
| hedges, 16 saved up | the same share, and on a large cluster an eighth of a pull, since a set's parts are hedged together |
| rescues, with an income of their own | hedges that may borrow deeper, from the same income |
| shunning, with probes to end it | a decline counts as a slow answer, which the choice of the entry node already avoids and forgets |
| swamped: all or nothing, after a second | no state; repairs run out without prompt answers, and each prompt answer pays for two |
| scouts | the trickle, which serves the nodes that were refused a probe in turn |

**What had to stay.**

- *Two incomes.* With one, either prompt answers pay for hedges, which then have no limit while nodes are merely slow, or first tries pay for probes, and a
  worker that is blocked cannot find a new leader. So there are two debts. They meet in that repairs crowd out hedges.
- *One copy for each replica while all answers are late.* The trickle would otherwise repeat pulls that still sit in the link's queue.
- *The pauses* between probes, questions and rounds. The budget bounds their sum, and not their pace.

**What failed.** Charging a push that its leader had provably read and lost: forty lost together then waited for answers that overloaded leaders are rarely
asked for. Its probe's answer pays for it. And resends that found no room only looked again after 200 ms, which made the slow start take seconds; an answer now wakes them.

**The price.** A replica that declines for one shard is avoided for all of its shards, and gets a real pull every second or two in place of a probe.

**Missed.** The aim was half the lines, and with the entry node the client's core has about 200 more than before. The budget's rules are fewer, but whole messages need more
bookkeeping than places did. The overloaded link of 040 was not measured again; its stories pass unchanged.
