# 6210: A waiting worker asks a witness, and then probes

**The problem** is [6200](../bugs/6200-a-line-at-a-paused-node.md). A pull in line must notice within about a second that its node has stopped. With 3,000 workers a packet costs a server 100 µs, and its acknowledgement as much.

| option | cost to a healthy set, by calculation | why not |
|---|---|---|
| A notice or a probe every second | 1,000 waiting workers take 20 to 40% of each node | That is what the line was built to end. |
| The news of a silence rides on the question who leads | none | Every probe is such a question, and an election uses it up 0.2 s before the silence is sure. |
| A question for each pull that waits | 200 µs a step | It is cheap beside the step's 46 ms, but comes in the bursts in which lines form. |
| **A question that stands for as long as its connection** | 0.6 s of each node, once | chosen |

Only the last was built.

**A busy node is not silent.** Its frames leave every few ticks however long its line is. The witness waits for an election timeout and half of one more, counts the second part in its own ticks, and says nothing unless it hears another peer.

**The client does not take the witness's word.** Across a cut link between two nodes, half of a line would leave with every step. So it probes the node, keeps its place if that answers within 200 ms, and asks the other replica next time.

**Everybody who has ever asked is told,** also those who no longer wait. They then pass the node over at their next step. A witness tells 3,000 clients a second, and news of a leader goes first.

**A pull that has heard is treated as if its connection had ended.** So it needs no retry budget and is no hedge, which a saturated node might decline. The price is its place in line, if the node returns just then.
