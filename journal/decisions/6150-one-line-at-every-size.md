# 6150: One line of pulls, at every size

## The problem, and how we knew

Testers starved pulls at healthy nodes in four ways, and slowed training with readers in a fifth (bugs [6150](../bugs/6150-a-full-line-starved-workers.md) to [6154](../bugs/6154-resting-readers-held-the-window.md)).
The line of [4520](4520-admission-of-pulls.md) had one bound for keys and one for answers, which any kind of pull could fill, and it existed only above 64 clients.
The review of the design counted four thresholds for many clients: 64, 100, 125 and 256. The node's `crowd_time` was a fifth, at 125.

## What we chose

- **Every pull passes the line,** and the line alone decides whether its answer has memory. The outlet no longer declines what the line has let in. That is probably the second cause that the tester of histories suspected, since the line counted a large answer for at most an eighth of its bound.
- **Rooms.** Three sizes, two roles and three paces of a link make 18 rooms. A room may hold as much as all leave free, as ports do in a switch's shared buffer, and one answer in any case.
- **Stubs.** A full line drops keys from the back, without a word. It calls for them with `Busy`, which a new worker answers at once. No message is new, so workers of 0.5.0 keep their places too.
- **One threshold, 100.** In the line it sets only the size of the window, and the intake's price for a pull. `embedps-sim --crowd` and `EMBEDPS_CROWD_CLIENTS=1` count one client as a hundred.

## What we weighed, and did not build

None of these was measured.

| option | why not |
|---|---|
| A crowd's window at every size | It lets four large answers move at once. Thirty workers whose own links are narrower than the node's would leave that idle. |
| `Busy` at once, with a place kept for the next try | Each try sends the keys again, to each replica in turn. |
| A new message for the call | It needs level 4, and does nothing for workers of 0.5.0. |
| Lanes of their own for untried connections | At a job's start, the few that had been served would get half of all bytes. So paces share one order, and a quick client passes only a room that slow links hold. |
| Slices for slow clients, by refusing their pulls as too large | It would end the wait of newcomers below, but the rows of one shard would come from several moments. |
| Dropping clients whose answers crawl | When the node's own link is narrow, all answers crawl. |

## Figures

All are of the checked build, on four cores of a machine whose other cores were busy.

A few dozen workers on three nodes in memory, with `embedps bench` for 4 s, in turn with the commit before:

| | before | after |
|---|--:|--:|
| 32 workers, no pause, thousand rows a second | 1,195, 1,782, 1,804 | 1,148, 1,823, 1,783 |
| the same with 200 IDs a step | 731, 586, 630 | 689, 557, 654 |
| 30 workers with pauses, a server's ns a row | 2,018, 2,033, 1,927 | 2,208, 2,001, 1,943 |

The means differ by 1 to 3%, to the line's disadvantage, and the runs of one build by 5 to 50%. So a cost of a few percent is not ruled out.

Our own tries at starving somebody took one run each, of 50 to 60 s:

| | answers for each worker | errors |
|---|---|--:|
| 600 workers of 0.5.0, one node of 1 GiB, 300 Mbit/s | 2 to 6 | 0 |
| the same on three nodes of 256 MiB, 100 Mbit/s each | 0 to 5 | 0 |
| that with new workers, beside five with small pulls | 0 to 5, and over 400 for the small ones, of which one took 9.9 s | 1 |
| 30 clients on three such nodes at 50 Mbit/s: pulls of 10 MB, of 1 MB, of ten rows, and two clients with 150 threads | 0 to 1, 3 to 12, over 600 within 0.15 s, and 440 to 626 | 0 |

A round takes about 20 s in the second and third. The one error was "no answer yet" from all three replicas. We did not find its cause. The keys are half as large as the answers there, so 600 connections also
lose packets on their way to the node. A call for the keys has counted as progress since that run.

On the rig, with 3,000 workers, no step failed and no pull was declined at a load of 1,000% or in lockstep at 80%. They saved 61% and 94% over their last two thirds.
Both runs were void, since builds shared their cores, and neither had a run of 0.5.0 beside it. The other scenarios were not run.

With one client counted as a crowd, 288 seeds of six modes of the simulator passed, and so did `calm`, `kill` and `pause` of the promise check.

## What is left

- An answer cannot be taken back, so a newcomer's first large pull can wait for those of newcomers on a slow link. So can quick clients, if many that were quick become slow at once.
- When the node's own link is so narrow that large answers linger, their clients count as slow, and share half of the window. The two clients with 150 threads took about half of the link that way.
- A replica still declines pulls once too many wait for its rows. That takes a node that is short of CPU, and the declined pull keeps no place.

## Wrong guesses

- We expected the same fairness for older workers. In the unit test they get 4 to 12 answers where new ones get 7 to 9, since they pause before they come back, and others use the link meanwhile.
