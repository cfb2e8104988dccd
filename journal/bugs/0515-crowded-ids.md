# 0515: Chosen IDs made a shard impossible to rebuild

**How it showed.** A train token pushed 28,000 wide rows whose hashes share 32 bits. A wiped node never got the shard back, since their piece was larger than any message.

**Cause.** Every token knows the seed, and the hash can be inverted. No piece parts the rows of one cursor hash or, with admission, of one bucket of counts.

**Fix.** The leader refuses a push that would take such a crowd past 4 MiB, or up to 32 MiB where a table has few buckets (`table/crowds.rs`). It does so before logging, so the client gets an error and nothing is dropped.
Rows keep an upper bound on their largest crowd, and each push has one on what it adds. Only if the sum is too much is the push looked up, as it is for memory.
A longer cursor would not have mended tables with admission, and a secret key for this hash could be worked out from the cursors of an export.

**Cost.** The leader hashes each ID once more, and each new row is counted. A new leader's first push may wait a tick. With the fewest `candidates` a table holds about 32 GiB in one shard.
While a shard has a nearly full crowd, all its pushes are looked up one at a time, until those rows are deleted. A piece or a page with a crowd is larger than the node counts it. Crowds that 0.2.0 let in stay.

**Test.** `test_a_shard_can_be_rebuilt_whatever_ids_were_pushed`, `test_a_push_whose_rows_no_piece_could_part_is_refused_and_all_others_are_saved` and `crates/table/tests/crowds.rs`. `test_a_shard_is_rebuilt_whatever_ids_a_train_token_has_pushed` now makes the same IDs with `raw.py`.

**Attacked.** With concurrent scans and an export of a full crowd, with strided IDs, and by reckoning what honest tables need. The bound was wrong both ways ([690](0690-crowds-by-the-node.md)), which replaces the figures above. The test that moved to `raw.py` is as strict as before.
