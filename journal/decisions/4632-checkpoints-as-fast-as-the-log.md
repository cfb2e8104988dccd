# 4632: Checkpoints only as fast as the log grows

## The problem

A node rewrote all its rows every three minutes, however few had changed. By calculation, each machine of the sizing example wrote 67 TB a day, or 34 times its disk, and the docs never mentioned endurance.
The target was that checkpoints write at most 1.2 times the log's bytes, and that a restart takes at most three times as long.

## Options

| Option | Verdict |
|---|---|
| Write only the rows that have changed | Not built. Under the standard job 69% change in three minutes, so the disk would still get 0.93 of the bytes. |
| Give checkpoints credit only for logged bytes | Not built. On an idle node a draft would never end, and a draft that is overdue hurries and can pin tables. |
| Put off the start until the log has grown by 7/8 of the node's rows | **Chosen.** A draft keeps its pace, and each shard is written once for so much log. That is at most 1.14 times the log. |

By calculation the example's writes fall to about 50 TB a day. The gain grows with the rows for each trained row. The story in `wear.rs` counts the bytes.

## What relied on the period

- **Memory mode and the catalog** keep it. So do a shard's first checkpoint, one whose draft was given up, and nodes with at most 16 MiB of rows.
- **The disk's room.** The catalog prices a log of twice the rows, which leaves a round more than half of it. With less room, as under `--log-limit` or with very small entries, nothing is put off.
  A burst now finds less free log than before, so on a slow disk it is throttled sooner.
- **Dropped tables and deleted rows.** A shard that has shrunk by a ninth goes by the period. Any other that has changed is rewritten after a day of its process's uptime.
- **Catching up** gains, since more log is kept.
- **`recover` from checkpoints alone,** after every log of a shard is damaged, may now go back a day, where it went back minutes.
- **`bench --capacity`** runs for 200 s, which holds a round only if it logs about as much as the rows. Its report counts the replicas that completed one.

A restart replays up to about as many bytes as it loads. That is within the target if a byte of log takes at most twice as long as a byte of checkpoint. Small entries replay more slowly. [4660](../measurements/4660-the-overload-targets-measured.md) has two timings.
