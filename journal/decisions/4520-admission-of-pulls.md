# 4520: Pulls wait in line, and a job's start costs half the handshakes

## The problem, and how we knew

With pushes cured (4340), a burst, lockstep, a tenfold load and a narrow link at the workers each still failed thousands of steps on the rig.
On real machines, such runs had the servers' socket memory at Linux's threshold. The rig lacks that squeeze, so it now reports what lies in the
servers' sockets, and counts their connections, zero-window probes and resent packets.

We counted the cause on the narrow link (200 Mbit/s at 80% load, for 70 s), where some 9,400 parts were asked for:

| | before | the line alone | with the grants for a whole node too |
|---|--:|--:|--:|
| parts gathered | 21,527 | 7,041 | 6,883 |
| hedges for each saved part, late in the run | 10.9 | 1.06 | 0.00 |
| the most unsent in one server's sockets | 112 MB | 8 MB | 6 MB |
| new connections | 6,469 | 4,518 | 268 |
| resent packets | 62,679 | 14,668 | 12,338 |
| failed steps | 2,657 | 79 | 22 |
| saved, where the link allows about 57% | 27% | 35% | 48% |

So every part was gathered over twice, the answers lay in the sockets until their callers had given up, and probes waited behind them.
Zero-window probes played no part: there were none. The first column has bench's old timeout of 10 s.

## The design

A node with more than 64 clients gathers rows only when it can send them. `replica/read/line/` has the rules, and `node/admission.rs` runs them.

- **Pulls wait at the node, as keys.** Keys are a thirtieth of their answer, and 3,000 workers' took 20 MB a node. A ticket that sends the keys back to the
  worker would cost a second copy and two more packets for each pull. Beyond the bound on keys, the node declines.
- **An answer counts until the client's kernel has confirmed it.** The node asks the kernel only when its window is half full, so a calm crowd pays almost nothing.
  `TCP_NOTSENT_LOWAT` alone would not do, since 3,000 first congestion windows are already too much. It does bound the sockets of a few dozen clients.
- **Two bounds.** With one, a few workers that stop reading would hold it. So stalled and lingering answers leave the window, and at the outer bound the oldest
  stalled one loses its connection.
- **Lanes that get equal bytes.** We first thought of self-clocked fair queueing. In a burst all tags are equal, and a small pull that comes after the first turn would be last.
- **A notice is a lease.** It names a time a little beyond the expected turn, and the client is silent until then. A pulse to each waiting worker every few seconds would
  take a fifth of a slow core. The price is that a paused node is left only when its lease ends.
- **The timeout.** 3,000 pulls over that link take 85 s by arithmetic. So a timeout that the caller has not chosen begins anew with each notice, and one that was given stays
  exact. A shard that has stopped serving gives no notices, so it still raises in time. Bench now acts as a Python worker with default settings does.

What arrives has no hard bound. `SO_RCVBUF` would have to be some 20 KB among 3,000 connections, and would end the kernel's tuning for large pushes. It is measured instead, and any excess
counts as the node's memory. The most that we saw was 55 MB.

## A job's start

The rig's burst now starts all 3,000 workers at once, without connections. That failed before any pull was made:

| | failed steps | connections, where 9,000 are needed |
|---|--:|--:|
| with the line | 2,960 | 14,336 |
| and handshakes that wait 15 s and take fewer packets, and a listener that does not take its own lateness for silence | 1,767 | 14,784 |
| and a client that keeps its seeds' connections when they turn out to be members, and whose default `connect` waits for a busy node | 0 | 20,583 |
| and a node that starts new connections' tasks at once | 0 | 9,324 |

The last was tokio's default for one thread, which takes one task from other threads for every 31 of its own. Workers heard nothing for ten seconds, and called again.

## Figures

Each is one run of the checked build, at a capacity of 52 thousand rows a second, on a machine whose cores were all busy with builds. All kept the promises.

| | failed steps, before | now | saved |
|---|--:|--:|---|
| lockstep at 80% | 1,608 | 0, in three runs | the rig's check held in the last |
| 1,000% | 3,879 | 0, in two runs | **88% and 70%** over the last two thirds; no election; 300 MB a server |
| 200% | up to 42 | 0 | **75%** over the last two thirds, while the workers were still pulling ahead of their pushes; no election |
| 75%, a member paused for 20 s | 0 | 0 | 73% meanwhile |
| all start at once | 2,399 | 0, in five runs | **under 10% in the first 26 s, and 40 and 47% in the next** in the last two, and about 100% from second 70; all four groups elected anew |
| the narrow link | 2,657 | **22** | 48% |

The 22 were still in line when the run ended, and half of the workers pushed at once. The timeout then began anew only for 8 s beyond a notice's end. It now
begins anew in full, and that run was not repeated. A start takes 20 s for handshakes, maps and tables, and then the pulls of two rounds of steps go ahead of most pushes.

Not measured: a few dozen workers against 0.4.0, and real machines. 600 workers of 0.4.0 got right rows from the new nodes, but those were not overloaded, so no gain was shown.

## Wrong guesses

- At first the line never formed in lockstep. The intake priced a pull by its keys, and so read pulls no faster than the line served them. They lay in the sockets, untold, ahead of
  all pushes, and nothing was saved for 20 s. Reading a pull now counts for an eighth, and the line gives out a sixteenth of its window in a pass.
- We blamed the extra connections of a start on the comparison of seeds, and delayed that. It changed nothing.
- A connection was told of all its pulls again whenever one joined, which the simulator showed as five notices for each answer.
- We sized pulls by the shard's last read permit. An idle replica has none, so a burst after a pause would have passed the line.
- A part that timed out in line lived on as its shard's canary, and was not cancelled.

## A story that fails

This story, which [4700](4700-finish-steps-before-beginning-new-ones.md) has since made pass, stops a node while pulls wait in line behind a narrow link, and expects none to fail. With seed 0, two of shard 0's do, at a timeout of 5 s.
With the simulator's usual timeouts of 0.5 to 2 s it was 41. We have not found the cause. Our guess is a pull that goes to the stopped node afterwards, gets no notice, and finds the crowd's retry budget spent.

## Unread bytes do not count as the node's memory

At first they did. In `test_a_node_gains_on_a_burst_of_three_thousand_workers`, a node of 256 MiB with 7 MB of rows then reported for 11 s that it was at its limit, and it declined 7.6% of all parts.
Only reading frees those bytes, and a declined push comes again. So only unsent bytes count, which the node can hold back. The test then declined nothing in two runs, and took under a minute.
Three runs beside them without the change had not got through a twelfth of the backlog after two minutes.
