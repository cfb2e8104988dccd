# 3743: A small node's memory still creeps

**Found by.** The hour of new IDs in [1850](../measurements/1850-an-hour-of-new-ids.md), which took a node of 512 MiB from 62 to 71 MiB.

**How it showed again.** These runs had the same tables, and a fault every three seconds. The numbers are the resident MiB of the node that was never restarted.

| run | 1st fault | 50th | 130th | 180th | 540th |
|---|--:|--:|--:|--:|--:|
| unchanged | 61 | 65 | 65 | | |
| unchanged, with a library that watched the heap | 62 | 64 | 65 | 69 | 69 |
| `malloc_trim` every second | 60 | 66 | 66 | | |

**What failed.** The guess was that glibc keeps free pages, since a node trims its heap only near its limit. But trimming gained nothing, so it was not added.

**What is known.** The resident memory grows in rare steps of about 4 MiB, and is level for hundreds of faults between them. That would fit the store's buffers, which are bounded and are touched as far as their largest use, but it was not proved.
The bytes in use grew by 0.3 MiB over the last 350 faults, and not at all in the last six minutes. Their owner was not found.

**Test.** `tests/known_issues/test_memory_creep.py`, which is expected to fail. It shows only the first steps.
