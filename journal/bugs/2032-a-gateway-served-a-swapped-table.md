# 2032: A gateway served a swapped table

**Problem.** A gateway finds a table by its name in its own map, which it fetched once a second. After `rename_table(swap=True)` it served the former table until then, so a push to the name could be missed for a second. Restores were safe, since shards refuse the replaced table. Python clients ask the catalog when they open a name.

| option | verdict |
|---|---|
| Ask the catalog every 100 ms | Lookups would fail or be stale without the catalog. Not built. |
| Send names with the keys | Every pull would pay for it. Not built. |
| **Check the names after the rows have come** | Each answer already carries a version of the map. If that is newer than the gateway's, it fetches the map from that node, and asks again if a name has moved. |

That costs one round trip after each change of the map, and nothing otherwise.

My first version trusted the version of the node's map. But a follower can apply the rename from its leader's log before its node has that map. Rows now carry the version from which their replica has its tables, if that is later.
