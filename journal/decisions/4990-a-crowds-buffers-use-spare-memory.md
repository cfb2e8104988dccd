# 4990: A crowd's receive buffers use the memory that is spare

## The problem

An overloaded set under 3,000 workers had saved 90 to 94% of its capacity on b962f22c, and only 79 to 93% [a few commits later](../measurements/4710-the-overload-targets-three-times.md).

**Guessed wrong.** We suspected ceb134b8 and 115d819f, which hold fewer pulls, or a change in the capacity. Reverting both changed nothing, and 30 workers saved 96 to 103% before and after.
These are single runs of the rig, side by side. Each cell has the goodput and the packets for a saved part.

| Build | Offered 200% | 110%, on twelve shards |
|---|---|---|
| b962f22c | 94%, 50.8 | 94%, 12.1 |
| 66bbc7db | 92%, 51.8 | 94%, 12.2 |
| 816cb6c5 | 93%, 51.2 | 94%, 12.2 |
| 8e93d930 | 89%, 55.1 | 86%, 14.3 |
| the same without the two suspects | 90%, 54.4 | 86%, 14.0 |

The cause was the bound on unread bytes of [4781](../measurements/4781-the-price-of-a-stored-row.md). Among thousands, it locks each buffer at 128 KiB, which is half of one push. A switch for that least size showed it:

| Least buffer | Offered 200% | 110%, on twelve shards |
|---|---|---|
| 128 KiB | 88%, 55.2 | 84%, 14.4 |
| 256 KiB | 92%, 51.9 | 88%, 13.0 |
| 512 KiB | 95%, 49.5 | 90%, 12.6 |
| 1 MiB | 94%, 50.3 | 92%, 12.4 |
| no bound | 93%, 51.2 | 92%, 12.4 |

The sockets never held over 10 MB unread, since pushes wait for grants. We take the extra packets for window updates, but did not capture them.

## Options

| Option | Verdict |
|---|---|
| A least size of 1 MiB | No. A small node could be killed for its sockets. |
| Widen a buffer while a large request is read | Not built. A buffer that shrinks below its advertised window drops packets. |
| Bound the buffers only once they hold much | Not built. They are measured twice a second, which is too late for a small node. |
| Share out the memory that the process is not using, up to 1 MiB for each client | **Chosen.** A full node has the old bound. |

A node with little spare memory still pays those packets. Bytes that have arrived stay when the shares fall, so a node that grows quickly while it reads nothing can pass its limit by them. No run under a memory cap was made with this change.

## The result

These are three runs of ec1c8083's change on fb4350d7, with ten rigs side by side. The cells are those of 4710. No step failed, and all runs kept the promises.

| Scenario | Goodput, %, first phase | second phase | Slowest push, s, first phase | second phase | Elections | Backlog gone after, s |
|---|---|---|---|---|---|---|
| 110% | 89, 89, 91 | 100, 99, 99 | 9.4, 8.7, 8.5 | 16.3, 16.4, 16.2 | 0 | |
| 200% | 82, 76, 74 | 96, 94, 97 | 37.3, 36.9, 35.6 | 38.4, 39.3, 36.8 | 0 | |
| 1,000% | 60, 75, 76 | 94, 94, 96 | 36.6, 73.3, 71.4 | -, 46.7, - | 0 | |
| 110%, twelve shards | 53, 84, 83 | **88**, 93, 94 | 66.2, 12.2, 12.3 | 50.7, 23.3, 22.8 | **4**, 0, 0 | |
| dip | 31, 29, 30 | 92, 92, 92 | 12.4, 12.8, 12.6 | 10.2, 10.7, 10.6 | 0 | 43, 41, 40 |
| pause | 74, 74, 74 | 75, 75, 75 | **2.4**, 0.8, 0.8 | 3.1, 2.9, 3.2 | 2 | 0, 0, 0 |
| kill | 60, 60, 60 | 60, 60, 60 | 0.5, 0.5, 0.6 | 1.4, 1.1, 1.0 | 1 | 0, 0, 0 |
| burst | 3, 17, 16 | 76, 74, 69 | 27.1, 26.9, 27.0 | 40.6, 40.2, 39.5 | 0 | |
| lockstep | 19, 28, 27 | 94, 90, 90 | 40.2, 37.9, 38.8 | 20.4, 22.7, 22.2 | 0 | |

The rig fails the first and the third burst. The cut did not run, since that machine lacked `nft`. The last 30 s at 1,000% saved 88 to 89%.
The run with four elections saved almost nothing for ten seconds. [4700](4700-finish-steps-before-beginning-new-ones.md) saw four on twelve shards too, and we did not find why.
