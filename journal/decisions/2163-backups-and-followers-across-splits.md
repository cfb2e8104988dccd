# 2163: Backups and followers go by ranges

**Problem.** Tickets, manifests, parts, bookmarks and cursors all went by a shard's number. After a [split](1841-a-split-is-a-handover-between-two-groups.md) that names fewer rows. By reading, an export whose parts ran on both sides of a split would have lacked rows and said nothing, and a restore would have given a child the positions of an arbitrary shard.

| what | rule | the option that lost |
|---|---|---|
| a request to every shard | A shard that was split is asked again with its children (`admin/shards.rs`). | Starting over may never end while hundreds of shards are split. |
| a snapshot | A cut keeps the range that it was taken with, and the manifest names it. | Holding splits up for the hour of a snapshot. |
| an export | A part is a range of hashes. A scan goes on in parent and child from the same cursor. | Dealing out the first shards leaves parts idle in a cluster that began with few. |
| writers' positions | A shard gets what all overlapping shards of the snapshot agree on, or else *unknown*. Another cluster overlaps all. | Treating any other ranges as another cluster blocks torn writers for no reason. |
| a bookmark or a cursor | It holds while its range covers the shard's present one. A child sends all its rows. | Carrying bookmarks into the child, whose log has other indexes. |

A follower's record is full, so its range is mixed into the fingerprint. A range only loses its upper end, so the few that it can have been are found by trying. If `recover` undoes a split, none fits and the parent starts over, as it must: the copy may have rows that only the child had.

**Surprises.** A split of the *destination* would have restarted every table twice over: the hash of its histories counted the shards, and the seal's ID was the first that fell on the same shard as a record. The hash now skips shards that were never recovered, and the seal's routing hash shares 16 leading bits with the record's. The old seal is still honoured once.

**What remains.** After a split of the source, the follower lists the whole copy to find the child's deleted rows, since the clusters order rows differently.
