# 0158: What justifies each deletion

> **Superseded** by [4200](4200-erase-only-with-proof.md). One function now erases files, and it needs a proof.

**Problem.** Data was destroyed by one failed read, by a table's absence from an old map, by a move, by `up` and by expiry. So we went through every place in a node that deletes or
overwrites a log, a checkpoint, a replica or a table. Each now says in a comment what justifies it. Paths start at `crates/`, and leave out `src/`.

| what goes | where | on what evidence |
|---|---|---|
| uncommitted entries | `append` in `replica/group/journal.rs` | a later leader lacks them |
| old entries | `trim_disk`, and `reopen` in `replica/group/load.rs` | this replica's finished checkpoint covers them |
| old entries, one of them damaged | `outgrow_damage` | the same. **Mended:** the rows used to go too ([156](../bugs/0156-a-damaged-entry-cost-the-rows.md)) |
| a voter's log and rows, for a copy | `hollow_out` in `replica/group/copy.rs` | its log lacks a committed entry, which a majority without it holds; the checkpoint stays |
| the log of an unfinished copy | `reopen`, `restart_copy`, `make_way` | it has confirmed nothing, and had it all from others |
| the log of a replica that was given up | `replica/group/given_up.rs` | a successor on its node that is whole or lacks room, a majority without it, or wrong bytes and a log at its bound. **Mended** ([152](../bugs/0152-a-failed-read-erased-a-log.md)) |
| the log of a stop in memory mode | `close_journal` | the replica has it in memory and hears a majority; the checkpoint stays |
| the log that `recover` starts from | `continue_founding` in `replica/group/founding.rs` | the order names that source, and on disk a checkpoint with all of it is finished |
| a replica that is no member | `replica/group/retirement.rs`, and `bury` in `replica/node/mod.rs` | settled members without it, who are a majority of the full count. Otherwise it leaves a last checkpoint ([142](../bugs/0142-deleted-on-one-disks-word.md)) |
| a checkpoint without a replica | `map_changed` in `replica/node/maps.rs` | the map shows such a majority elsewhere, later, and in a history that includes the checkpoint's. **Mended** ([153](../bugs/0153-a-move-in-memory-mode.md), [157](../bugs/0157-a-checkpoint-of-a-rival-history.md)) |
| a checkpoint, for the next | `continue_checkpoint` in `replica/group/checkpoint.rs` | the next is whole and synced, and of this replica or its successor. **Mended** for `init` ([155](../bugs/0155-up-over-a-damaged-node.md)) |
| drafts, and the spare | `store/checkpoint.rs`, `store/spare.rs` | nobody has relied on a draft; a file is a spare only once its successor's name is synced |
| files of the log | `store/log/writer.rs`, `store/log/shelf.rs` | a synced batch says that the log starts after them; at a start, also those with no later batch |
| a torn batch | `store/log/chain.rs` | nothing follows it; if it had been synced, the mark shows that and the replicas recover |
| entries without a `Meta` | `store/log/restart.rs` | they belong to no replica |
| a damaged log or identity | `store/folder.rs` | never: it is set aside |
| a table in the map | `protocol/map.rs`, `protocol/snapshot.rs` | an owner's request by its ID, a restore that has loaded its successor, or it is staged and its restore has given up or fallen silent |
| a table in a shard | `replica/group/tables.rs` | a map lacks it that descends from the shard's own, or whose history the operator has put in its place |
| an idle row | `replica/push/aging.rs` | its lifetime has passed while the shard took every push. **Mended** ([150](../bugs/0150-expiry-while-disks-are-full.md), [151](../bugs/0151-expiry-and-pushes-that-are-too-large.md)) |
| a mark | `store/outbox.rs`, `local/lib.rs` | a sync has failed, or the folder goes too. **Mended** ([154](../bugs/0154-up-erased-the-marks.md)) |

**What rests on the operator's word alone.** After `recover`, a node whose disk is full erases the log of a replica that it could not read as soon as it is invited, though one disk may hold the new history so far.
The plan says so for the nodes that it reaches. And a recovered catalog keeps only the tables that the nodes which answer know of.

**Attacked.** Two more cases stood in that paragraph. Both lost pushes on real processes, and are mended ([293](../bugs/0293-an-invitation-erased-an-unread-log.md), [295](../bugs/0295-a-table-in-another-nodes-checkpoint.md)).
