# 5606: `status` reported an outage of shards that it could not reach (W126)

**Found by** the tester of known issues, after the run on 513 servers had shown it once.

**How it showed.** With one broken link between the command and a leader, `status` said "REFUSING PUSHES", or "no majority" with the advice to run `recover`. Every push was saved.

**Cause.** It took a node that had not answered for one that is down.

**Fix.** If a group seems to lack a leader or a majority, and has silent voters, the command waits for one period of announcements and asks the other voters and the catalog's leader again.
A node that they have heard in that time runs. Its shards are then reported as unknown, with no advice but to check the network.

**Cost.** While a shard is really down, `status` takes a second longer, and up to 5.5 s among hundreds of nodes.

**Tests.** `tests/operations/test_partial_views.py`.
