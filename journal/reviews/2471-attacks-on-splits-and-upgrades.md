# 2471: Attacks that reach splits, loads from snapshots and upgrades

**Problem.** Forged messages cover every variant, but seldom name anything that exists. Reading the attacks showed what no honest request led up to.

| gap | now |
|---|---|
| The honest client spoke only to the first shard, under its first range. After a split that shard declined it, and no child was asked. | It follows the ranges, and pushes IDs that its shard owns. |
| No order of `recover` took a snapshot, so every parcel of rows was refused at once. | Some attacks begin by losing the shard, and send the whole sequence. |
| Every cluster began at the newest level. | Some begin at the oldest, are restarted with this release, and may be finalized. |
| No attack on rows altered, shrank or split a table. | `lifetimes` does, and compares a plain replica with a striped one and with its children after every step. |
| The attack on splits had no fuzzer. | It has one. |

`cargo test` fails unless seeded attacks get a push saved by a child, an old range declined, a snapshot's rows loaded and the level raised.

**Runs.** These are with level 2, on a573056f or soon after, without a sanitizer, and on a busy machine. None found a fault. They came before cuts shared their spools.

| fuzzer | seconds | inputs |
|---|---|---|
| `wire` | 421 | 443,626 |
| `rows` | 421 | 117,727 |
| `lifetimes` | 184 | 31,847 |
| `files` | 421 | 18,319 |
| `requests` | 421 | 7,438 |
| `frames` | 421 | 7,437 |
| `splits` | 163 | 2,155 |

**A wrong start.** `lifetimes` at first reported that replicas differ. It was pushing IDs outside the range after a split, which a leader refuses.

**Not attacked.** No fuzzer reads the manifests or Parquet files of a snapshot, or the gateway's requests.
