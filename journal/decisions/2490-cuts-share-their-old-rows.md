# 2490: Cuts share their old rows

**Problem.** Each cut spooled its own copy of a changed row, so a train token that held 60 cuts made a push fifty times slower ([2330](../reviews/2330-breaking-snapshots.md)).

| option | verdict |
|---|---|
| Bound the cuts of each table. | One team's few cuts would end the operator's backup. Not built. |
| Spool for the newest cut, and let older ones read forward. | A row that was created between two cuts needs a tombstone. Not built. |
| **Spool for the oldest cut that needs the row, and name the newest.** | A cut also reads the files of earlier ones, and skips entries from before its time. No message changes. |

A row that has changed since a cut has changed since all earlier ones. So the bits are set from the newest cut back, and a hot row costs one look.

Two things had made the copies differ. Ages and heats were counted from the cut's clocks, and rows that the shard had ceded were left out. Both now happen when a page is read, so an entry is the same for every cut.

**Measured** on a busy machine, with builds without LTO, three times in turn. One node took pushes of 5,000 rows that no push had changed since the cuts. These are medians in milliseconds.

| cuts | 0 | 1 | 4 | 60 | all spools |
|---|---|---|---|---|--:|
| 0.3.0 | 1.6, 1.3, 2.0 | 1.7, 2.2, 2.1 | 4.2, 3.5, 7.6 | 86, 66, 87 | 1,620 MB |
| shared | 2.1, 3.1, 2.3 | 2.9, 4.3, 3.4 | 2.5, 3.8, 3.3 | 5.5, 4.8, 4.7 | 82 MB |

The first column runs no changed code, so it shows how far the two builds and the noise differ.

**What it costs.** An entry has 8 more bytes, or 12 with a lifetime. A file stays until the last cut that began beside it has ended, and if it is lost for a slow or full disk, so are those cuts.
A token can still end everybody's cuts by taking 64.

**What went wrong.** A table that is divided anew hands its stripes' clocks to each new stripe. At first they were joined with their repeats, and so multiplied each time. One seed of `--cuts` reached 69 GB, and I took it for a slow one.

**A changed test.** That of two cuts on nearly full nodes expected four files on each, and now expects two.

**A seed that failed afterwards.** Seed 142 with `--cuts` never ended a copy that was throttled to 10 KB/s. Workers altered lifetimes several times a second, and each restarted it, which is a documented limit. The change had only shifted the timing.
The simulator's random alterations now end 20 s into the final healing, whose deadline is unchanged.
