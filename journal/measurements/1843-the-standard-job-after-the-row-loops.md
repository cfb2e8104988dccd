# 1843: The standard job after the row loops

**Result.** A row costs the servers 0.88 of what it did in memory, and 0.90 on disk, as medians of five pairs. The targets are 0.8 and 0.85. The ranges overlap, so the gain is likely and not proved.
The p99 acknowledgement without a pause got longer in four pairs of five in memory, and the cause is unknown. The wait through a kill did not change.

656121a and caddc1b1 took turns on a quiet Zen 3 of 32 cores. Every run kept the promises. The last run of 656121a had to wait for its host's CPUs, which flatters the last pair.

| | 656121a | caddc1b1 |
|---|---|---|
| memory: server ns a row | 1014, 1093, 914, 1047, 1196 | 867, 1140, 1067, 917, 995 |
| memory: p99 step wait, ms | 51, 54, 45, 56, 64 | 48, 71, 55, 52, 58 |
| memory: p99 acknowledgement, ms | 65, 74, 48, 131, 70 | 122, 202, 91, 123, 190 |
| disk: server ns a row | 1537, 1649, 1471, 1640, 1869 | 1299, 1491, 1712, 1428, 1770 |
| disk: million rows a second | 1.40, 1.53, 1.51, 1.46, 1.73 | 1.40, 1.53, 2.29, 2.00, 2.18 |
| paced, in memory: p99 step wait, ms | 6.1, 6.5, 6.2, 6.0, 7.5 | 5.6, 6.3, 5.1, 5.5, 6.5 |
| longest wait through a kill, ms | 15, 14, 12, 9, 22 | 12, 12, 14, 11, 13 |

```sh
embedps bench --warmup 1s --no-pause --seconds 4 --durability memory
embedps bench --warmup 1s --no-pause --seconds 3 --rows 4000000
embedps bench --warmup 1s --rows 4000000 --fault-after 1s --seconds 6 --fault kill --fault-for 3s --durability memory --workers 17
```

The disk had a slow spell in eight of the ten runs, so their rates say little. The log and the checkpoints have not been worked on yet, and [the later throttle](../patches/1560-a-later-throttle.patch) is still untimed.
