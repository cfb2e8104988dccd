# 4500: A node grants whole steps, within one window

This follows [4340](4340-a-late-request-costs-the-same.md). Rig figures are single runs of the checked build with `--capacity 52000`, on a machine whose other cores were very busy.

## The two stories that failed

- **A push waited 72 s beside a full log.** A new worker had queued a dozen pushes before two seconds of waiting could shorten its window. The line is fair by bytes, so only
  admission helps. A window that has had fewer than 16 answers now keeps four steps while a running leader has no credit for it. The slowest push of seeds 12 to 23 then took 26 s.
  We rejected a limit of the target divided by the current wait, since it would stop every worker at each hiccup of a second.
- **Almost nothing was saved over uplinks of 3 kB/s.** After each slow answer the client sent its whole backlog, so one append held three pushes and took 42 s. The followers then voted the leader out, which
  lost that work and did not lengthen their patience. A window now sends one part at a time after an answer that took four seconds. And a leader that is voted out after its predecessor gave way
  doubles the patience too. The story then passed with all of twelve seeds, where release 0.4.0 fails with three. We did not try the two changes apart.

## Twelve shards in a set

The study had guessed at offers and grants for each shard. A capture of one server's packets, and the rig's counters, showed four costs that grow with the shards:

1. Each shard granted by itself, so a step cost four grants, four bursts and four acknowledgements. Their lines also drifted apart, and a step counts only once all its parts are saved.
2. A saturated node works in rounds of about 220 ms, and a step's four acknowledgements left in four different rounds.
3. Each worker asked both followers of every shard who leads.
4. A worker judged its pull by the latency of a minute ago. So it probed after 35 ms and hedged after 65 ms, and the probe's answer came a round after the rows. With three shards its budget allowed almost no hedge.

| 110%, twelve shards | goodput | packets | probes | hedges for each saved part |
|---|--:|--:|--:|--:|
| the first cure | 44 to 50% | 32 to 36 | 2.7 to 4.3 | 2.1 |
| a client's offers granted together in one window, and one follower asked | 70% | 21 to 22 | 1.8 to 3.3 | 1.2 to 1.5 |
| and a latency that expires | 72 to 77% | 20 to 22 | 1.0 to 1.4 | 0.01 |
| and the acknowledgements of one grant bundled | 80 to 83% | 18 | 0.1 to 0.7 | 0.02 |

We first began a bundle when a push arrived. A capture showed that it never held two: a saturated node had answered one part before it took in the next. So a bundle now begins with the grants.

**Twelve shards still save less than three,** which gave 94% beside 96% for the first cure in runs side by side, and 88% in a noisier run. One node seemed to lead five of the twelve, and the slowest node sets the goodput.

Thirty workers got 107% with twelve shards and 129% with three, so a part of the gap is no matter of crowds.

**No new bytes were needed.** A client already sends the offers of a step in one write, so the node only has to answer them together. That works at every level, and for workers of 0.4.0.

The window counts granted bytes that have not arrived, and those that wait in an inbox. Without the second kind, the quicker shard would fill its inbox and leave the others behind.
A shard's waiting bytes count only up to what it saves in 1.6 s, so one that stalls holds up no other. A cut-off by their age would have had two stable states.

We also divided a client's idle credit among the shards of one leader. Then 3,000 workers had to offer parts of a few hundred bytes to 48 shards of a small node,
which sent over twice the bytes that `test_a_node_gains_on_a_burst_of_three_thousand_workers` allows. We took that back. The rig's parts are too large for it to have mattered there.

## A narrow link at the workers

A node that is not saturated granted 32 MiB for each shard, took each late push for a dead worker, and granted more. The window now also holds for any node with a crowd.
Grants age slowly while granted pushes keep arriving, and a push that comes after its grant has lapsed stops the doubting of offers for a while, as a spurious timeout does in TCP.

By itself that did not cure the rig's link of 200 Mbit/s: 37% was saved and 1,387 steps failed. With the line for pulls as well, no step failed, and 50% was saved of the 66% that the link allows.
The link's queue holds nine pushes, while three windows of at least eight clients each let in far more, and 10,413 packets were sent again in 50 s.
A window that shrinks with the time from a grant to its push would have to tell a full link from slow workers, and was not built.

## Failover

A follower now repeats its answer whenever the leader changes, and not only if it wins. So a client in a crowd asks one follower, and the two share the telling: 1,500 clients each, in half a second.
Without that news, as on nodes of 0.4.0, the leaders of a dead node's shards are found in 6 s again, where the first cure took 30.
On the rig at 60%, pushes waited at most 0.54 s after a kill and 0.65 s after a pause. Both runs also had waits of 1.5 to 2 s about four seconds later, whose cause we did not find.

At 200% the rig saved 43% in the first 30 s, while the workers pulled ahead, and 81% in the next 60 s, with no election. A crowd then asked who leads after 0.5, 6 and 18 s, and we have since dropped the third question.
After 20 s at half speed under 80% load, no step had failed and the backlog was gone in 49 s.

## Not built

- **One controller for each connection.** `budget.rs`, `backoff.rs`, `crowd.rs`, `pace.rs` and `overdue.rs` all remain. The window of grants is the node's now, but the client's rules are not merged.
- **A relay that declines what it may have lost,** and so the end of all probes.
- A leader whose log stalls without a line names at most two seconds of waiting. Its client then takes the push for lost, and sends a copy that the log records as a repeat.

## The story about probes

It had shown a cluster that stayed slow after a surge with about one seed in fifty, and searched up to 400 seeds for one, at 10 s each. It did not show in 49 seeds after this change, which is no proof.
It is now an ordinary story, and [the limits](../../docs/limits.md) still name the risk.
