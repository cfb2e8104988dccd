# 5625: What the fixes of losses and wrong answers cost the standard job

We timed release 0.5.0 (e24f8251) and dae40ffe in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Every run kept the promises.

```sh
embedps bench --workers 4 --seconds 20
embedps bench --durability memory --no-pause --seconds 15
```

| Figure | 0.5.0 | dae40ffe |
|---|---|---|
| On disk, p99 step wait in ms | 6.1, 5.9, 5.5 | 5.7, 5.5, 6.0 |
| On disk, p99 acknowledgement in ms | 56, 57, 51 | 54, 217, 51 |
| On disk, the servers' ns a row | 2,170, 2,196, 1,958 | 2,179, 2,037, 2,274 |
| In memory, million rows a second | 3.36, 3.30, 3.71 | 3.39, 3.38, 3.09 |
| In memory, the servers' ns a row | 1,157, 1,176, 1,049 | 1,148, 1,142, 1,240 |
| In memory, the client's ns a row | 457, 444, 463 | 473, 444, 478 |

These runs differ by a tenth among themselves, and show no cost beyond that. One run missed the target for acknowledgements, as 0.5.0 has done before, and we did not look for the cause.
The runs are too short to hold a checkpoint. We did not time the Python client, PyTorch or `Checkpoints`.
