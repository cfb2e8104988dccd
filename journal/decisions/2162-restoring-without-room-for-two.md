# 2162: Restoring without room for two copies, and a series with retention

**Problem.** A restore stages its tables beside the old ones. The sizing guide lets a cluster be 70% full, and such a cluster refused to restore its own snapshot. The advice was to drop the tables by hand, before anything had read the files.

| option | for | against |
|---|---|---|
| Overwrite the old rows in place. | It needs no room. | Pulls see a mixture, and a failure leaves one. |
| Swap shard by shard, or table by table. | It needs little room. | The same mixture, and one table is often most of the model. |
| Stage on disk. | It stays atomic. | It is a second way to hold rows, and the swap would still wait for the load. |
| **Check every file, drop, and load.** | Nothing wrong is ever read. | The tables are missing meanwhile. |

None but the last was built. The check is the load without its pushes: checksums, decoding and the test of every value. Before it, the room is reckoned as it will be after the drop. If both copies fit with a quarter to spare, nothing is dropped.

It is off by default, because it gives up two promises: that pulls go on, and that a failure changes nothing. The refusal names the option.

**What failed.** The first version kept its staged tables through the check. A node at its limit gives up any restore that replaces tables, even an empty one, so a completely full cluster could not go back. The tables are now staged anew after the drop. Parts cannot do that, since they meet in a staged table ([2161](2161-restores-in-parts.md)), so there it is a limit.

## Retention

`snapshot --keep N` is a command and no job of the servers, which would need the storage's credentials. Its rules, each for one way to lose a backup:

- A file beside each subfolder marks it, and names the cluster and the chosen tables. A pattern in the folder's name would also match a user's copy, and a new, empty cluster would push out the old one's snapshots.
- Only older snapshots go, and only after the new one has been read back. Two overlapping runs cannot delete each other's newest.
- The last snapshot of a dropped table stays.
- One that cannot be read is neither counted nor deleted. In the first version it failed the round, and the quick retry would have turned 24 hours of history into 24 minutes.
