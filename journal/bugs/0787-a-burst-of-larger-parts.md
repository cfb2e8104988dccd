# 0787: One burst of parts over 4 KiB left a small node behind

**How it showed.** As [679](0679-open-a-burst-of-larger-parts.md): with 1,000 workers and parts of 6 KB, the backlog of one burst never went.

**Cause.** The node's answers were counted by kind. In 5 s it saved 4,000 parts, and gave five times as many other answers.

1. Each part had to be offered. The granted ones waited in the sockets until their grants lapsed, so all who waited were told to offer again: 10,000 times in those 5 s.
2. A worker whose push is late doubts its map, and asked for it up to three times a second, however many workers there were.

**Fix.** While no pushes pile up before the log, a standing grant holds two of the session's parts, up to 64 KiB and an eighth of the room for unasked pushes. The inbox's bound is unchanged.
And a map that is only doubted is asked for no more often than a node is probed. A newer one that a node has shown is fetched as soon as before.

The backlog now goes within about 3,000 of the 8,000 steps that the test allows. It also went with 1, 3 and 200 shards, where parts have 72 KB, 24 KB and 400 bytes.

**Cost.** When a log becomes the limit, each worker may send two parts that get `Busy`, where it would have offered them. That is once, since `Busy` ends its standing grant.
Among 3,000 workers, one whose nodes are all gone asks for the map every 6 s. Parts that are too large for such a grant are still offered, and their grants can still lapse in the sockets.

**Test.** `test_a_node_gains_on_a_burst_of_larger_parts`, `small_pushes_need_no_offers_among_thousands_until_they_pile_up` and `a_crowd_whose_pushes_are_late_asks_for_the_map_no_more_often_than_it_probes`.
The first is unchanged. It passed 9 times of 10 on a machine that was overloaded six times. In the tenth the backlog fell too, but too slowly. The test measures the cost of a step once, before the burst,
and the machine's load was rising, which may be the cause. The test of 502 is more sensitive to that, with this fix and without it.

**Attacked.** With real nodes, a burst of parts of 60 KB took a node to its memory limit: see [861](0861-a-burst-waited-in-the-nodes-memory.md). By reading, a hostile token gains nothing, since the inbox never relied on clients keeping to their grants.
Where the log is the limit, up to 44 % of the parts of one burst got `Busy`, against 2 % or less before. In the simulator, workers that might doubt their map only every 8 s were cut off while three of four nodes were replaced.
In 12 seeds they were served within 4 s afterwards, as without the fix, and within a second of a leader's death or pause. The test of real processes was [replaced](0860-tests-of-crowds-compared-times.md).
