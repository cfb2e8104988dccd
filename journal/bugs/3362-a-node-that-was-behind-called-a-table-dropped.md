# 3362: A node that was behind called a table dropped

**Found** by the tester of guards, after a rename into a token's prefix: a lagging node refused pushes for good, and a third of the pulls raised `TableNotFound`.
The tester of known limits saw the same error for a listed table while `recover` ran, which [1462](1462-a-recovered-table-passed-for-dropped.md) had left.

**Cause.** A node took a table for dropped if its tables were at least as new as the table's ID. That fails when a table appears later than it was made, as after such a rename or a `recover` of the catalog.

**Fix.** A node may deny a table only if it knows as much as the asker.

- The check of a prefix waits for the version that the request names before it bars anything.
- A pull that is refused for a table which the client's map lists is asked again with that map's version. Naming that at once would have every pull wait for other people's new tables.
- A refused push cannot be asked again. So once the catalog has been recovered, pushes name the version of the client's first map since then.
- Scans, changes and cuts name no version. Their caller compares the map version in the response, and a replica declines while its own node's map lists the table.

No message changes, so no level is needed.

**Cost.** In a cluster whose catalog was ever recovered, a new client's pushes wait until their shard has the tables as of that client's start. That shows only while a shard is cut off from the catalog.

**Tests.** `tests/test_teams_on_lagging_nodes.py`, `tests/test_recovered_tables.py`, and the client's stories in `core/tests/catalog.rs`. Only a story stages the push.
