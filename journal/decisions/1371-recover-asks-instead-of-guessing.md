# 1371: `recover` asks where it used to guess

> **Partly superseded** by [4260](4260-catalogs-are-never-merged.md). `recover` no longer merges two learning rates. A shard without a replica still stays closed.

## A shard with no replica left

`recover` started it empty. With 12 of 72 shards destroyed, a connected reader got initial values for a sixth of its rows, and
`status` said healthy.

A closed shard could be a new history in a closed state, or simply not be started. The second needs no state on any disk, and
the shard still comes back whole if its nodes do, so I chose it. Its nodes are not given up by the command.

Two things did not follow by themselves:

- The order for such a shard was also what kept the catalog from being restarted while that shard served out of the
  operator's sight, with tables that the new catalog would drop. So an order has the step `Ask`, which only calls the roll.
- A checkpoint from before the first push, and the unreadable part of a damaged one, are initial values just the same.
  Both need `--empty` too.

## Two learning rates

Versions of two lines of maps do not say which came last, and both rules that were tried lose a rate (1134). The plan now lists
every rate that no known map has replaced, and needs `--lr` if there are several. The rate that a table was created with is left
out, since it came before any other. Nodes used to report only the rates with a higher version than their map's, which hid half
of the cases.

The test then failed in two of six runs, with "the cluster has changed". Both maps had one version, and each survey took that of
the node that answered first. Surveys now break that tie by the maps' terms.
