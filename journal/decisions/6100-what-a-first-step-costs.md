# 6100: What a first step costs beside a later one

## The problem, and how we knew

When 3,000 workers started at once on 513 servers, the last first step was saved after 177 s, where a period was 53 s ([4921](../measurements/4921-where-the-time-goes-at-full-size.md)).
That run's counters put the difference at some 35 packets for each connection, beside about 55 for a server's whole part of a step. Servers also sent one zero-window probe for each connection.

We captured the packets of `rig.py burst --prefetch --load 0.8`, and sorted them by their requests. A bare confirmation counts for what it confirms.

| packets of one connection, until the last first step is saved | before | after | a later step has |
|---|--:|--:|--:|
| the handshake, with TCP's | 10.2 | 8.9 | |
| the introduction and the map, with three seeds | 8.0 | 2.3 | |
| opening two tables | 2.5 | 2.1 | |
| the session, and questions about leaders | 8.2 | 5.7 | |
| a part of the first pull | 11.2 | 8.4 | 7.4 to 8.4 |
| a part of the first push | 8.8 | 6.8 | 5.8 to 6.7 |
| notices from the line of pulls | 5.2 | **7.2** | |
| all, with those of later steps until then | 84 | 63 | |

Each column is one run. The only extra log entry is the session's, and the only extra bytes are the map's.

## What was built

1. **New connections begin with the buffers that they would grow to,** up to 1 MiB, and at a node within the client's share of its bound. With Linux's 128 KiB and an MTU of 60,000, the first rows came in half segments, and the first push closed the window twice.
   A node widens a buffer only after the proof, so strangers get no more than before. `SO_RCVBUF` is capped at 416 KiB on older kernels and ends their tuning, so we raise the low-water mark and take it back.
2. **Confirmations travel with the handshake's messages,** and the introduction with the first requests. The least is six packets. A side that is over 40 ms late still confirms by itself, and in a start most are.
3. **A crowd asks for an heir as it opens its session.** It used to ask half a second later, in four packets of their own. It does not for nodes of 0.4.0, which an existing test showed to need their later questions.
4. **One seed is asked for the map.** The handshakes still race, so a dead or paused seed costs no more than before. One that hangs just after its handshake now costs up to 4 s and a pause, and at most an eighth of the timeout and that pause.

## Figures

A period is 58 s, so the target is 87 s. Other cores of the machine ran builds. No step failed or was skipped, and all runs kept the promises.

| one run each, in this order | half of the first steps are saved, s | the last, s | backlog at 100 s, s | real cores busy |
|---|--:|--:|--:|--:|
| before | 65 | 94 | 28 | 76% |
| with 1 to 3 | 46 | 79 | 15 | 31% |
| with 4 too | 44 | 77 | 14 | 43% |
| before, again | 65 | 95 | 29 | 30% |
| with all four, again | 45 | 78 | 19 | 62% |

There was no time for a third pair, or to time 1 to 3 apart. The gain of 4 is within the noise, and shows only in the packets. The last run saved only 65% in its last 20 s, where the others saved 84% or more, and we did not find out why.
**All still miss the rig's own bar** of 72% saved in seconds 23 to 46, with 38 to 39% before and 65 to 67% after, and leave a backlog. These builds lack the longer turns in a crowd.
Lockstep, several sets, TLS and the Python client were not measured.

## What was not built

- **Holding a prefetch until the first push is granted** ([patch](../patches/6100-a-second-pull-waits-for-the-first-push.patch)). It took 81 s in place of 77, in one run on busier cores. The held pull's barriers cost more packets than the notices that it saved.
  And each pull goes out with its worker's grant, so nearly all still come before the last push. The second pull is the job's own: it is the next step's, and no row is pulled twice.
- **A session that rides on the first push or offer.** A part of this size is offered first, under its session's ID. Joining the two would save about three packets of a connection's 63, for a new request and a grant that outlives its asker's session.
  How sessions open is unchanged, so there was nothing to model.
- **Fewer connections.** A worker has 171 entry nodes for a pull, but parts over 128 KiB go straight to their leaders. So each needs all 513 in its first step, which explains 1.54 million of the 1.77.
- **A shorter handshake.** Requests could leave with the caller's proof, but would then reach a node that has proved nothing.
- **A smaller map.** We estimate 20 KB at full size, which is a twelfth of one part.

## The verdict on skipped steps

A step is skipped if it begins a period late, or has not begun 2 s after the window has closed. So the steps of the last period have far less time than the others.
All 531 of that start were due in its last period. None was a period late when the window closed, and we cannot tell how many would have been.
We left the rule alone. `brief` now says how many of the skipped steps are of the last period, runs a start for three periods, and judges it by the last worker's first step, which the report lacked.

## What is left

A round of steps takes the rig's servers 46 s, and the next two pulls of the early workers come before the last first push. The rest is 6 s until the tables are open, and the notices.
On real machines, a worker that is too busy to read may now hold all of a first pull in its sockets, as it already could in later steps. That was not measured.
