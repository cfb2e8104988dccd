# 1813: Tokens with a prefix, and quotas

## The problem

Any train token could read and delete every team's rows, yet needed the cluster's secret to load its own checkpoint.

## Where to check

A relay drops the caller's identity. Carrying it to the leader would have put a prefix into relays, queues and log entries. Instead the node that holds
the connection checks each request against its own map, and redacts each answer. Both are matches without a catch-all. The price is that a rename
out of a prefix takes effect at each node when its map arrives.

Four cases were not what I first thought.

- **A push cannot be refused there.** That would leave a gap in its session, and an earlier copy may have been applied. Its rows are replaced with a marker, which the leader refuses through the log.
- **A dropped table must be barred too.** The map no longer says whose it was, and a lagging replica still has it.
- **A restore ends as a whole.** A team that began to load `ads.t` would have ended an operator's restore of all tables. It can also read that restore's key from its own staged table.
- **Hiding a writer can double its batches.** If a writer outside the prefix has trained a team's table, the team's snapshot lists it as `(unlisted)`. After a restore it stops, instead of starting from 0.

Writers' names must have the prefix. Adding it silently would have given one writer two names, depending on who asks.

The terms are part of the token's text, under its HMAC, so nodes store nothing and old tokens stay valid. A node refuses a term that it does not know.

## The quota

| option | verdict |
|---|---|
| Count the bytes in use, and refuse pushes | No shard knows the others' counts, and refusals stop training. |
| A bound in the token | Two tokens of one team could disagree, and it could never be lowered. |
| **A bound in the map, on the sum of the capacities** | Chosen. The catalog judges it as it applies an entry, so two creations at once cannot both slip in. |

So every table under a quota needs `max_rows`. A staged table counts in place of its namesake. Otherwise a team above half of its quota could not restore.
