# 2330: What a second look at snapshots found

**Problem.** Retention, `--drop-first`, spools and shrinking were new, and each can destroy data. They were tried on real clusters, and their tests were compared with those that they replaced.

## A drop needs a sure fit

The check for room used the least memory that a row can take. That is right for a load, whose failure changes nothing. Before a drop it is wrong: narrow rows of 1.4 and 1.5 times a small node's limit passed, the old table went, and the load failed.

| option | verdict |
|---|---|
| Reckon with the most that a row takes. | A full cluster could refuse its own snapshot. Not built. |
| **The most, but no more than the old table takes, if that has as many rows.** | Chosen. Full nodes with rows of 1 and 64 floats still restore, and those two snapshots are refused. |

A snapshot in between is refused although it might fit, and the error says to drop by hand. The disks' room is still not checked.

## Retention deleted too much, in three ways

- Tokens with different prefixes shared the series of "all tables", so one team's `--keep 1` cut another's three snapshots to one. The prefix is now part of the mark.
- The tables were listed before the cut, so one that was dropped in between lost its last snapshot. The new snapshot's own list now counts.
- A snapshot that had been moved, with a link left behind, was emptied through the link.

## Two tests that had been loosened

The shrinking test looked only at the last round's new rows. With all of them it failed, and the fault was the product's. When a plain table got `max_rows`, its rows were one tick older than the next push.
Merged pools disagree by far more, so rows from the first five pushes went while 19,765 untouched ones stayed. Those now start a whole turnover old.
What remains is noise: after three halvings to 30,000 rows, a row is at most 1,856 places out of its turn, against 395 in a table that was always small.

The spool's story fails with a bound of 12,000 bytes or less, and passes with its 16,000. The sound replicas then lose the cut for memory that cannot go to the disk.
The simulator's blocks have 500 bytes and not 8 KiB, so their index weighs sixteen times as much, and each stripe's fixed cost counts too. That bound was the test's mistake. The bytes were not accounted for one by one.

The test that replaced the one of a snapshot outgrowing its memory paces its pushes, so no real node reached the bound any more. One does again, with a writer that hangs.

## Left as it is

Each cut spools its own copy. On a busy machine, in one run each, a push of 1.4 MB to a node that was 95% full took 4, 5, 15 and 232 ms under 0, 1, 4 and 60 cuts. No cut was lost, and the process peaked at 184 of its 256 MiB.
A bound on the cuts of each table would let one team's few cuts end the operator's backup, so this is listed as a limit.

**A wrong guess.** A follower logged "replaced" for every table while both of its clusters were split, which looked like a full copy. It only resumes, and the message now says so.
