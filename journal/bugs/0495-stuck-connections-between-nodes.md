# 0495: Nodes kept a connection that carried nothing

**How it showed.** Proxies confirmed what three running nodes sent each other, and passed nothing on. No push was answered in 50 s, with all lanes stuck or the log's alone, though any new connection would have worked.

**Cause.** A connection between nodes ended only on an error of its socket.

**Fix.** Both ends of every connection send a pulse, a message of no bytes, every 3 s, and hang up when five looks 2 s apart have found that no byte arrived (`net/life.rs`). Looks are counted only while the reader
waits for the socket, so neither a full inbox nor a pause of the node itself is held against the other side.

**Cost.** A change of the protocol, and a small packet each way on each connection every 3 s. A node that is paused for over 10 s must connect anew, and its peers log that.

**Test.** `test_nodes_replace_connections_among_themselves_that_carry_nothing`, the scenario `stuck-nodes`, and the unit tests of `net/life.rs`.

**Attacked.** By reading, and by running the tests of silences and partitions. Nothing was found between nodes. Copies and commands over narrow links were tried too: see [675](0675-a-page-that-outlasted-its-deadline.md) and [678](0678-a-copy-that-drowned-in-its-repeats.md).
