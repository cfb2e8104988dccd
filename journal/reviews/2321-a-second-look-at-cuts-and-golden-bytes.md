# 2321: A second look at cuts of single stripes, and at the golden bytes

**Cuts.** Only pieces of 2 MiB or more were cut from a single stripe ([2101](../decisions/2101-a-window-of-parcels.md)), so the simulator never made one. A threshold among the limits would have been one more setting.
Now the caller decides, as it does for pushes, and the simulator cuts pieces with an odd stamp that way. Nodes behave as before.
1,800 runs with splits, evictions, alterations, cuts and turnover found nothing. The simulator runs one job at a time, so cuts that overlap pushes still rest on the line's own test.

**Golden bytes.** The frozen log of rows had no split, no step of shrinking, no scheduler's factor and no import. A release could have changed those, and its replicas would have drifted from the older ones unnoticed. They were added, and then four changes were planted.

| change | first caught by |
|---|---|
| Two `u32` fields of `Fetch` swapped | a note's sample |
| A variant inserted into `Decline` | a response's sample |
| Adagrad multiplying by a reciprocal | the old part of the log |
| A portion of a capacity rounded to the nearest row | the new part |

**Several folders.** If a node could not be started again, as while its program is being replaced, `serve` ended and took the healthy nodes with it. It now tries again.
