# 1950: The promises, checked after eviction, zones, levels and the new client

Since 55bbb845, where 155 of 158 scenarios held, the client's plans, the pull path, the row loops, placement, the handshake and expiry have
changed, and eviction, `alter`, clones, renames, lookups and the gateway are new. The check was run twice by someone who wrote none of that.

| Commit | Seed | Jobs | Load on 32 cores | Held | Broken |
|---|---|---|---|---|---|
| 5e340fad | 657367 | 8 | 44 to 162 | 156 of 160 | the three known ones, and `memory-pressure` |
| 454300b6, after the last fixes | 218021 | 19 | about 35 | 159 of 163 | the three known ones, and `writers` |

Inside the fault model, neither run found a push that was lost or doubled, or a wrong or stale read. No limit or excuse was widened.

## The failures

- **`former-members-cut` and `former-two-left`, in both runs.** Removed nodes return on old disks, which is outside the fault model. Acknowledged
  pushes are lost, reads are up to 36 s old, and shards halt (P1, P3, P5, P12, P14, P24, P30).
- **`dead-and-reboot`, in both runs.** The shards refuse until `recover` (P12), as docs/limits.md says.
- **`memory-pressure`, in the first run (P12, P20).** Two of eight clients that push 50,000 IDs at a time had no new push saved within 40 s. Both
  were in `flush` behind their own backlog, a third's push took 54 s, and small pushes took at most 9 s. That is the documented limit of an overloaded shard.
  After 83b9e451, which slows such workers, it held three times, with waits of 7 and 16 s in the two runs on a busy machine. That is too few to call it mended.
- **`writers`, in the second run (P12).** The scenario is at fault. It began a writer's successor before that writer had connected. They called `connect`
  3 ms apart, and the calls returned at 4.09 s for the successor and 4.78 s for the first. So the successor got `Fenced`, as P28 demands, and the scenario waited for it in vain.
  The correction is to demand service for the first three writers before any is replaced. With that line it held with this seed and the next. The run still counts as broken.

## New promises and scenarios

The list lacked P59 and P61 to P69. No scenario had held steps on many tables, the gateway, renames or zones to the record.
`whole-job`, `whole-job-zones` and `lost-zone` now do: NumPy and PyTorch workers prefetch and push ten tables of mixed widths, and a gateway serves, while tables
evict, are altered and swap names, and whole zones fail. When one read of each new kind of caller was set to zeros in a real record, the oracle named all three.

Their first run (5e340fad, seed 1951) failed in two of three: right after `alter` had lowered `max_rows` to 3,000, `stats()` counted 4,565 and 5,756 rows,
since some shards had not heard of it. With 2f97bcea, `stats()` waits, and all nine later runs held, that seed's included. As `stats()` could now hide a
brief excess, `evictions` also counts rows by lookups.

No scenario checks P66 to P69: prompt expiry, ages in snapshots, prefix tokens and quotas, and rolling upgrades.
