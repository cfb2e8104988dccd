# 3103: A restore replaced the tables of another cluster

**Found by** the testers of clients and of backups, and the reviewer of the code. A client outlived its cluster's first nodes, and their addresses went to a cluster with the same secret. `client.restore` then succeeded there.
Without such a neighbour, its restores, clones and forks could not connect. A gateway served the neighbour's rows to new tokens, and said `SERVING` when only the neighbour was left.

**Cause.** Each place that made a second client built its own list of addresses, and only the one for forks compared the cluster's ID.

**Fix.** All take their configuration from the first client's `Home`, which has the present nodes and the ID. The handshake checks that ID (`Callee::AnyOf`), so another cluster's node counts as out of reach, and the remaining addresses are tried.
A comparison after connecting would have failed a client that had good addresses too. The `Admin` of a transfer has no addresses any more; a clone had used them to count its source's rows.

A forked child cannot take the client's lock, so `Home` keeps the map twice, under locks that are never held together.

**Cost.** A gateway whose cluster was made anew says `NOT_SERVING` until it is restarted.

**Tests.** `tests/test_own_cluster.py`.
