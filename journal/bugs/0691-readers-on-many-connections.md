# 0691: A read token stopped training from many connections

**How it showed.** With 200 connections to each node, a worker kept 1 to 7 steps of 50 to 100, whether they asked for maps, reports, leaders, barriers or empty pulls.

**Cause.** The pace of [519](0519-a-reader-stopped-training.md) holds for each connection, and for three of those kinds. Tens of thousands of requests could still wait for the driver ahead of a trainer's.

**Fix.** Only 32 small requests of read tokens wait there at once (`node/intake.rs`). The rest stay in their sockets. The worker now keeps over half of its steps, or a quarter beside maps and reports on an overloaded machine.

**Cost.** The driver takes readers' requests in smaller batches, so fewer answers may share a packet. Pulls of many real rows still load a shard, whoever sends them.

**Test.** `test_a_read_token_does_not_stop_training_from_many_connections`.

**Attacked.** On 100 connections, with refused commands of 1 to 60 KB, beside which the worker kept half of its steps or more, and with large pulls of one shard. Pulls of 15 KB to 1 MiB made of empty sections left it
3 to 17% on an overloaded machine, and pulls of 7,500 real IDs 2%. That is the cost above: the worker has one connection's share of a shard that is overloaded, and empty sections do no more harm than real rows.

**Attacked again.** Against a control, that cost was a bug ([868](0868-readers-ahead-at-the-rows.md)).
