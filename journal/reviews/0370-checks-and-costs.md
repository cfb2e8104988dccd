# 0370: The checks of the first fixes, and what the fixes cost

## The promises

Somebody who had not read the source ran all 129 scenarios, on a machine that other tests kept busy.

| commit | seed | held | pushes | reads | broken |
|---|---|---|---|---|---|
| ba21fdd | 365405 | 115 | 249,116 | 632,607 | the 14 that `known.py` listed |
| da9b1c2 | 642057 | 114 | 276,676 | 685,162 | 12 of those as before, and the three below |
| dd880b0 | 312454 | 116 | 277,568 | 708,266 | 13 that `known.py` listed |

- `second-fault-five` found [a new bug](../bugs/0372-a-regrowing-shard-shows-too-much.md).
- In `full-memory` a batch was rightly refused because the one before it had been. The scenario does not allow for that error.
- In `unequal-memory` the checker's own receipts filled the small node, which rightly refused pushes.

The last two are mistakes of the checker, which [620](0620-the-second-checks.md) mends.

## Other checks

- The 64 planted bugs that were new or changed by 1d38ef7 were planted. Five were missed: two were run wrongly, one no longer compiled, and two were covered by rules that had come since. All five are caught after their refit.
  `recovers-twice` now has to remove three guards, so no test shows the first of them alone.
- No GPU was at hand, so the changes to the PyTorch layer have run only on a CPU.

## Speed

564d07e and 1d6ba5a ran in turn on an idle machine with 32 cores, with `embedps bench --rows 4000000`. The rates are means over the first 12 s.

| | 564d07e | 1d6ba5a |
|---|---|---|
| `--workers 12 --no-pause`, million rows a second | 1.06, 1.02, 1.10 | 1.07, 1.09, 1.05 |
| the same with `--durability memory` | 3.89, 3.69, 3.52 | 3.71, 3.42, 3.81 |
| `--workers 4 --fault kill`, longest step wait in ms | 13.7, 12.9, 14.4 | 12.3, 12.8, 14.1 |

No difference stands out from the noise, which is about 10% in memory. What the fixes cost in availability and formats is in each bug's own file.
