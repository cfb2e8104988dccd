# 3960: Deletions were refused during an upgrade

**Found by** a review of the fix of [3841](3841-a-huge-deletion-was-applied-in-part.md). No release had it.

**How it showed.** Three empty nodes of 64 MiB, with 64 shards, refused a new client's deletion of 12,000 IDs for each shard. Nodes of 0.3.0 said that the batch was cut short, and new ones asked for `upgrade finalize`.

**Cause.** The client packed every part that a full node might refuse, whatever the cluster's level. That bound falls with the number of shards, to as little as 32 KiB, and level 1 has no packed form.

**Fix.** The client goes by the highest active level that a node has shown in a handshake. At level 1 a part stays plain if it fits in the largest push. A larger one would be refused anyway, so it is packed in case the upgrade has been finalized since.
If the last handshake was with a node of 0.3.0, nothing is packed, so that the error says to split the call. The form is chosen before the push is admitted, so a deletion stays whole and in its place.

| Other option | Why not |
|---|---|
| The level in the worker's map | It is always current, but changes a message that every worker reads. |
| Sending it again, plain, after the refusal | Later pushes would have to wait behind each packed deletion, across splits too. |
| The leader unpacks it | A leader of 0.3.0 cannot. |

**Cost.** A client learns of `finalize` only with its next connection. Until then a full node may refuse a plain part that it would have taken packed. The error says to split the call.
While both releases run, an old leader can still refuse a part beyond the largest push as a batch that is cut short.

**Test.** `test_during_an_upgrade_only_one_beyond_the_largest_push_is_refused` and `a_deletion_of_any_size_is_one_part_and_is_packed_only_where_that_can_help`.
