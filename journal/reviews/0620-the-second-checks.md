# 0620: The checks of the second round of fixes

## The promises

Each run was made by somebody who had not read the source, on a machine that other tests kept busy.

| commit | seed | held | pushes | reads | broken |
|---|---|---|---|---|---|
| dd880b0 | 850957056 | 114 of 129 | 257,427 | 706,906 | the 15 that `known.py` listed |
| 94ed96b | 346172 | 146 of 149 | 294,176 | 770,698 | the 3 that `known.py` lists |
| 1e819be | 19597349 | 145 of 149 | 245,506 | 659,610 | the same 3, and [`memory-pressure`](../bugs/0840-memory-pressure-on-a-starved-machine.md) |
| 82c120a | 254926 | 145 of 149 | 275,181 | 731,307 | the same 3, and [`moves-wide`](../bugs/0999-open-one-of-two-voters-loses-its-disk.md) |

In the run of 94ed96b, `former-members-cut` and `former-two-left` lost at least 80 and 65 acknowledged pushes, all of a worker that had only the former members' addresses. `dead-and-reboot` lost none.

The first checker added 18 scenarios, for TLS and secrets (P44), floods (P45), names and seeds (P46), PyTorch (P48), clocks (P49) and network delay. All held with two seeds.
They leave out PyTorch's collections, several ranks, and tokens' limits on tables and sizes.

It also mended two mistakes of the checker. A second reader, who had written neither, read both changes.

- In `full-memory`, "an earlier batch was not saved" is excused only where that shard really lacked one. Three doctored records test that, of which two must fail.
- In `unequal-memory` the large pushes carry no receipts, which had filled the small node. Their sums still show a push that is lost or doubled, and the scenario still showed its bug.

No GPU was at hand, so the changes to the PyTorch layer have still run only on a CPU.

## Speed

564d07e and 7e5192d ran in turn on an idle machine with 32 cores, with `embedps bench --rows 4000000 --seconds 12 --workers 12 --no-pause`.

| million rows a second | 564d07e | 7e5192d |
|---|---|---|
| on disk | 1.34, 1.04, 1.05 | 1.03, 1.02, 1.83 |
| with `--durability memory` | 3.54, 3.43, 4.10 | 3.51, 3.24, 4.02 |

In memory each pair is 1 to 6% slower, which is within the spread of either. The disk's own spread hides any difference there.

564d07e and 1e819be then ran in turn with `--rows 2000000 --workers 12 --fault kill`, at a set pace of 1.01 million rows a second. No step failed, and each run kept the promises.

| | 564d07e | 1e819be |
|---|---|---|
| longest wait around the fault, ms | 59, 34, 27 | 30, 26, 36 |
| longest acknowledgement after the kill, ms | 469, 463, 485 | 473, 464, 492 |
| p99 acknowledgement away from it, ms | 24, 30, 380 | 39, 25, 375 |
| all replicas back after, s | 5.9, 5.4, 5.6 | 4.6, 4.1, 6.3 |
| servers' CPU, ns a row | 1,764, 1,752, 1,957 | 1,931, 1,577, 2,007 |
| the whole command with setup and checks, s | 68, 67, 72 | 70, 74, 75 |

Three idle nodes with 512 shards took 0.73 cores with 564d07e, 0.97 with 1e819be, and 0.99 with the probes of large packets. That is one run each, on a busy machine.

## New seeds

82c120a ran 5,000 seeds from 31,000,000 in each of the simulator's six modes. Three failed, all with `--lasting` and all for want of service: journal 951 to 953.
