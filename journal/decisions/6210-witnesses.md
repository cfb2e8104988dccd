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

## On the rig

Each line is two runs of `rig.py` with 3,000 workers, a fault of 20 s and a window of 50 s. The servers were the same checked build in all, with the longer turns of a crowd. The old workers were a release build. The pulls are those of the first run.

| fault | workers | slowest pull, s | slowest push during the fault, s | and after the return, s |
|---|---|--:|--:|--:|
| `pause --load 0.75` | old | 7.2 | 0.6 | 3.6 and 4.7 |
| | new | 7.9 | 0.6 | 6.3 and 7.3 |
| `kill --load 0.6` | old | 0.3 | 0.6 | 6.9 and 1.4 |
| | new | 0.3 | 0.6 | 7.4 and 1.4 |

**A wrong guess.** We had left a crowd's first pull out, to spare a job's start. But in so short a run most pulls are first pulls, and those at the paused node rested for their whole 6 s.
That is our reading of the code and of the waits, which were 5.7 s in each second from the pause on. With [a patch](../patches/6210-a-witness-for-the-first-pull.patch), such a pull asks a witness after half a second, if it is connected to one.
It passes the client's tests. It is not merged, since there was no time for the stories or the rig.

**After a pause, the new workers' slowest push was worse in both runs.** The likely cause is the probe that each worker who was told leaves in the paused node's sockets, but we have not shown that.

**K44 stays open.** A failover cost 0.6 s here. After a pause, the slow pushes fall in the ten seconds in which the node takes its copies and the workers' backlog. After the first kills they fell in the window's last second, and we do not know why.

With four workers, `embedps bench --fault` gave the same waits as 0.5.0. The longest step wait was 9 to 14 ms against 11 to 15 ms for a kill or a pause, in three runs each.
Beside a slowed server, the slowest push took over 0.5 s in 3 of 11 runs, against 1 of 11.
