# 4763: A lone worker gets more turns

## The problem

One worker that pushes every 20 ms waited 24 ms for each acknowledgement. [4631](4631-more-turns-for-an-idle-node.md) gave more turns to a node with few entries, which cured that and failed six stories and the judge of a seventh.

## Why that failed

Few entries are the wrong sign. This is from reading the stories and the rule; we did not trace them again.

- Eight workers with 80 steps a second give each of three shards fewer entries than it has turns. So they counted as idle, and made 143 syncs a second.
- In the five stories of a follower with little room, the leader's window is full, so it logs few entries. The follower that catches up applies many. So the majority got quick turns and the follower slow ones.

## Options

| Sign | Verdict |
|---|---|
| Few entries, and no push waits, and no follower is behind | Not built. It mends the second cause and not the first, and a follower knows neither. |
| The price of a turn grows with the number of workers, up to eight | Not built. It has no cliff, but nearly all simulations have one to three workers, and would no longer run at the usual rate. |
| One session has pushed twice in a row, and no shard has seen two for half a second | Built. Eight workers behind a narrow link saved under two pushes a second, and passed for one. A story of crowds failed. |
| The same with over 32 in a row | **Chosen.** All replicas see the same sessions, however far behind they are. A saturated node keeps the usual rate. |

Two workers with steps of 20 ms therefore still wait as long as before.

## Numbers

Five pairs in turn with 41a38813, on twelve cores of a virtual Zen 3, with the first command of 4631. Another benchmark ran on other cores.

| | 41a38813 | With the rule |
|---|---|---|
| median acknowledgement, ms | 23.2, 24.6, 23.3, 26.6, 23.7 | 3.2, 2.3, 2.4, 3.1, 2.6 |
| syncs a second; server µs a row (medians) | 67; 62 | 120; 84 |

That is 0.11, where the target was a fifth. All 600 stories pass with it, unchanged, on 0cad1818. They ended after the last changes to the core had been merged, and the
simulator's seeds were run only with the earlier rule. So it waited as a patch, and was merged unchanged before release 0.5.0. It changes the course of each seed in which one session pushes 32 times in a row.

## A judge that was too narrow

With the earlier rule, one story of two lines of the catalog failed with "a push has two outcomes". The push was saved on the lower of two shards and open on the upper. The catalog was rolled back and split into three,
so the middle shard had a piece of each, and the client rightly reported it in doubt. The judge allowed that after `recover`, and now does after a rollback too. It still holds the saved piece to be saved.
