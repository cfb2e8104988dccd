# 1850: An hour of new IDs

`tests/endless_ids.py` ran for 60 minutes, with 60 faults and 78,975 steps. No push was refused or lost, and the replicas were identical.
But its memory was not flat. The node that was never restarted held 62 MiB after a minute, 66 at minutes 7 to 36, and 70 to 71 from minute 52 on.

Two faster runs, with a fault every 15 s, asked whether that is a leak. A preloaded library watched that node's heap.

| measure | early | later |
|---|---|---|
| First run (110,947 steps, 80 faults): least bytes in use in 75 s, by `mallinfo2` | 55 MiB | 59 to 60 MiB, from the 30th fault to the 80th |
| The same: free bytes in the arenas, resident or not | 46 MiB | 73 MiB |
| The same: resident | 64 MiB | 70 MiB, from the 55th fault on |
| Second run (47 faults): least live bytes in 75 s, counted at each `malloc` and `free` | 59.7 MiB at the 15th fault | 59.6 MiB at the 45th |

So the creep is fragmentation in the system's allocator, which small nodes use. Among the small sizes of block, those of 32 to 63 bytes grew steadily,
from 12 to 25 KiB in 40 faults. Their owner was not found. Neither run lasted over 20 minutes, so they do not show where fragmentation ends.
