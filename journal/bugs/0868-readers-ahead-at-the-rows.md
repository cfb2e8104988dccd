# 0868: A read token stopped training with pulls of real rows

**How it showed.** [691](0691-readers-on-many-connections.md) put this down to an overloaded machine. But a worker kept all its steps while the same flood went to another node of that machine. Steps in 6 s, with two threads.
These figures, and that of the cost, were taken with half as many places as there are now.

| the reader's requests | flood elsewhere | before | now |
|---|---|---|---|
| 7,500 IDs, on 100 connections | 383 | 6 | 320 |
| 1,000 rows of 1,024 floats, on 100 | 392 | 9 | 132 |
| scans, on 100 | 393 | 26 | 297 |
| 500,000 IDs, on 8 | 383 | 4 | 20 |

**Cause.** Readers could put 64 MiB of pulls in a shard's line. A worker's pull waited behind all of those, or was told `Busy` since they had the room, and paused.

**Fix.** A read token's request for rows needs a place, and keeps it until the shard's line is through with it (`node/intake.rs`). There are places for 8,192 IDs for each thread; a larger pull or a page counts as that many.
The rest of a flood stays in its sockets. Readers also stop at half of a shard's room for pulls, and of the node's reserve for larger ones. That covers pulls that wait for entries, and hold no place meanwhile.

**Cost.** Readers have less work under way, so their peak rate is lower (by about a quarter for twelve readers, on an overloaded machine), and one shard whose rows are busy for long can hold up their pulls of others. Their requests are decoded twice.
Since the last pull of each kind may go over its half, a shard's pulls can take three times its bound, where it was twice. No message has changed. Huge pulls remain open ([869](0869-open-huge-pulls-of-readers.md)).

**Test.** `test_a_read_token_does_not_stop_training_with_pulls_of_rows[large]`, `no_pulls_of_read_tokens_take_the_room_of_the_others`.

**A test was changed.** `pulls_that_were_held_must_find_room_for_their_rows` took each new table to raise the version by one. But a creation may raise it by more, and later goes were then not held at all.
Such pulls used to be declined, and are now served in turn. Each go now waits for the version after the last table's. The limit and the load are the same.

**Attacked.** Only the changed test, which is as strict. With the rows of held pulls left uncounted it failed 3 times of 3, having gathered 7,812 MiB, which is every pull of every go. As it is, it gathers 39 MiB of the 320 allowed.

**Attacked.** By running an honest reader beside four floods, which found [959](0959-large-readers-shut-out-small-ones.md). Beside a trainer's huge pulls it was served. By reading, no place outlives its jobs, and none is waited for with a turn or a room in hand.
The changed test was read, and is as strict as before.
