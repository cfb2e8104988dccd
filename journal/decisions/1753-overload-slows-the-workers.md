# 1753: Overload slows the workers, and does not queue their pushes

> **Partly superseded** by [4340](4340-a-late-request-costs-the-same.md) and [4700](4700-finish-steps-before-beginning-new-ones.md). In a crowd, the window shrinks to one step, and `push` waits for its turn beyond its timeout.

**Problem.** Between machines whose links were full, the median acknowledgement took 13 to 16 s. A worker's window is 16 pushes whatever the shard's pace,
so the wait is sixteen rounds of all workers. [1042](../bugs/1042-open-a-push-waits-behind-its-workers-backlog.md) left that open, because a smaller window moves the wait into `push`, where it can time out.

**Choice.** The window keeps as many parts as the shard has lately answered in 2 s, and at least two (`client/core/pace.rs`). Two things make that safe.

- It begins only once answers have kept taking over 4 s, or the leader says that pushes have queued for 2 s. An outage is neither, so a worker still rides that out with its whole window.
- The limit is soft. A `push` whose timeout runs out is admitted, if the old window has room. So it causes no error that there was not before.

With late answers as the only trigger, the story of 1042 still had a push of 127 s, since a worker whose turn has not come has had no answer. With the leader's word, the slowest took 25 s.
Late first meant 2 s, but then a worker at five pushes a second stood still for over a second while its window shrank. With 4 s, and the short turns below, the slowest takes 46 s. So 1042 stays open.

## A full link

Three nodes in memory, each in a network namespace behind `tc ... tbf rate 40mbit`, on a busy virtual EPYC (Zen 5). One run each of
`embedps bench --address ... --rows 50000 --ids-per-step 100000 --prefetch --no-pause --warmup 60s --seconds 60`, before the second trigger was added, and while 2 s counted as late.

| workers | version | rows a second | median acknowledgement, s | p99, s | failed steps |
|--:|---|--:|--:|--:|--:|
| 1 | 656121a | 16,189 | 3.0 | 6.5 | 0 |
| 1 | new | 16,039 | 1.4 | 3.3 | 0 |
| 2 | 656121a | 17,244 | 18.4 | 23.5 | 0 |
| 2 | new | 16,550 | 3.4 | 5.1 | 0 |
| 10 | 656121a | 12,322 | 75.2 | endless | 2 |
| 10 | new | 19,561 | 16.4 | 37.6 | 0 |

A step takes the links 0.6 s, so ten workers with two pushes each wait 12 s at best. Their first sixteen were still draining, which flatters the last rate, and `bench` now says so.
Four paced workers offered 1.5, 3.8 and 19 times the capacity. In 40 s, 656121a saved 17,469, 14,407 and 16,186 rows a second, and the new version 16,958, 17,732 and 16,688.

## Full CPUs

On a quiet Zen 3, twice and ten times the capacity both left 69% of the top rate, against a target of 95%. So there is no collapse, but many paced workers cost more than twelve unpaced ones:
about 1,050 ns a row over the whole run, against 773. The cause was not looked for. [The benchmarks](../../docs/benchmarks.md#what-does-overload-cost) have the figures.

## Turns of four pushes

The story of a log that is mostly full had begun to fail: two workers had 2 and 4 pushes saved in 20 s, and others 45. It failed so on about half of twelve seeds.
The first guess was that granted pushes lose their turn when they find the log full. Letting them in changed nothing, and the trace had no such decline.
The cause was that all 16 waiting pushes join one offer, which is one turn. When the shard slowed down, a round took 25 s.
Now an offer has at most four, unless the leader has room to grant a part unasked. With that, the worst served worker had at least 0.63 of the median on all twelve seeds, and at most one push was sent twice, where there had been up to 137.
