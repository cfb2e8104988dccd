# 4760: The benchmark reports a replica that falls behind

## The problem

A push is saved without the slowest replica. In an unpaced run one follower sometimes fell behind, and the work that it put off made a row look up to a seventh cheaper.
The only sign was that the servers had sent fewer than 775 bytes a row.

## Options

| Measure of lag | Verdict |
|---|---|
| The bytes sent | It fits only one wire and three replicas. |
| A replica's `lag_entries` | It counts only what the replica knows to be committed, and a follower that holds back its confirmations is not sent the rest. |
| The age of its freshness proof | A level replica's varies by over 100 ms, and one that is copying has none. |
| Its applied index beside the shard's foremost, over the shard's pace | **Chosen.** It needs nothing new from the nodes, so it works on any release. |

A lag grows if it gains 100 ms and 1% of the window. Such a run is no capacity, and its last line ends with `NOT SUSTAINED`. The figures stay in that line, since scripts match it.
It or the bytes marked 2 of 57 unpaced runs on 16 shards, both while another benchmark shared the machine's memory.

## The copy in a run without faults

In memory mode a leader keeps up to 512 MiB of applied entries for its node, or 256 MiB for a shard. At 4 million rows a second a shard of the standard job logs 130 MB a second.
A leader does not wait for a follower that has no CPU to spare, so that one slow node cannot slow the workers. So by the code, a follower that is two seconds behind must take a copy.
That is the same lag, later on. We did not catch such a copy: none of the runs for [4761](4761-stripes-side-by-side.md) and [4762](../measurements/4762-what-a-part-still-costs.md) made one,
and in 25 s of the standard job at 3.8 million rows a second no replica ended more than 14 ms behind. The rule is unchanged.

## `one-set` on a small disk

Nodes in memory mode keep disk room for a stop, and without `--log-limit` as much as on disk: 3.5 times their rows, or 115 GB for three replicas of 39 million rows.
The benchmark now gives that option in memory mode, which halves the need. If the temporary folder is still too small and `/dev/shm` has more room, the files go there, and it says so.
With 8 GB free, the 39 million rows then loaded. A run of over three minutes writes its checkpoints to memory in that case.
