# 5300: A series has one order and one owner of deletions

**Problem.** Five bugs ([5301](../bugs/5301-a-failed-run-deleted-a-parent.md) to [5304](../bugs/5304-leftovers-filled-the-disk.md)) had two causes. Three places each had their own order of the snapshots, and three each deleted by their own rule.

## The order

| Option | Verdict |
|---|---|
| Names, with notes of overtaken snapshots | It was built in 0.5.0. A note says that a snapshot is not the newest, but not where it belongs. |
| The shards' log indexes in the manifests | They need no new file. But they do not compare across clusters, splits or `recover`, and every manifest must be read. |
| A number in the mark | It would go with the mark when a snapshot is kept for good, and 0.5.0 could not parse it after a rollback. |
| A number in a file of its own, for the whole folder | **Chosen.** One listing gives the order. It is drawn before the cut, so a run that pauses cannot make an old cut the newest. |

Our first rule put every snapshot without a number last. That is right for one that 0.5.0 has written after a rollback, and wrong for one that was copied back from an archive. The mark tells them apart.

## Deletions

Retention announces a deletion, and then looks again for needs, holds and manifests. Whoever begins to rely on a snapshot writes first, and then looks for the announcement and the manifest, in that order.
The model in `crates/model/src/retention.rs` passes, and fails without any one of these three rules. A deletion costs three more requests.

A failed run used to delete its snapshot because it might be damaged, or fill the disk. It now stays *unchecked*, and retention reads it back before it counts it.

| When to clear what killed runs have left | Verdict |
|---|---|
| Once its cut has expired | The lease is a minute or more, in which every run fails. |
| Before each run, whatever is unfinished | Runs that take longer than their period would each delete the one before, and none would ever finish. |
| After a failure, if its run has shown no pulse for 10 s | **Chosen.** A run that succeeds waits for nothing. |

A hold lasts a day by the storage's own timestamps, and is renewed each hour. A restore that may not write takes none, since backups are often read with read-only credentials.

## Several clusters in one folder

The cluster's own snapshot is not always the right one: a schedule backs up the empty tables of a lost cluster's successor at once. Refusing every such folder would be safe, but would last until somebody deleted the old series.
So the own snapshot wins if the map shows that its tables came by a restore. Otherwise the restore refuses, and names both.
