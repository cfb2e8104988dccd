# 0466: A follower of many tables used up its own connections

**How it showed.** With a train token, half of 600 tables were never level.

**Cause.** Each table had a client of its own, since a client had one writer's name. All tables also asked the shards at once at their start.

**Fix.** `Client::under_name` gives a handle with a name of its own on shared connections. Each table waits for its own pushes' answers, and not for a `flush`. Four tables at a time ask for the histories, and four list their copies.

**Cost.** Tables share the client's windows. A new table's first search may wait for those of four large ones.

**Test.** `test_a_follower_with_a_train_token_follows_all_of_many_tables`.

**Attacked.** The limit of eight requests to a node made `changes` of 512 shards several times slower: see [652](0652-changes-of-many-shards-on-a-busy-machine.md).
