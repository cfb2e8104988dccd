# 1551: A history that begins in doubt shows nothing until it has a majority

**Problem.** After `recover --force` of a sound shard, its one replica showed the uncommitted end of its log. One lost disk then took back
pushes that a pull had shown (1520).

| option | verdict |
|---|---|
| Leave that end out | A rolled-back minority can make an acknowledged push look uncommitted, and a retired replica has applied it already. |
| Pulls always wait for a majority | A lone survivor would serve nothing until machines are added. |
| The command decides whether pulls wait | The chosen node does not retire, so its log can grow after the last survey. |
| **The order lists the other survivors' last entries, and the node decides** | Chosen, and the only one built. |

A history *begins in doubt* if the survivors are a majority with the chosen node, but those that hold its last visible entry are not.
`View::may_show` then shows nothing while the voters are a minority. From three of five on, the existing rule takes over. The catalog is exempt, since
nothing regrows without its map.

**Where the bit is.** It must outlast a restart, and reach a second voter of five. `History` does both, but logs and checkpoints store it, so a new field
would need a conversion of each. Its first index is arbitrary, so the lowest bit of that says it. A history of an earlier release has either
value. That matters only if the cluster is upgraded before the shard has regrown, and then only delays pulls.

**Costs.** A forced shard under load usually serves no pulls until a majority is rebuilt. If the other survivors are lost meanwhile, it takes another
`recover --force` or a new node. `status` says that pulls wait, but its field `serving` is true, and `recover` does not wait for the rebuild.

**Tests.** The last four stories of `stories/reviews.rs`.
