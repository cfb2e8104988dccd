# 5401: How workers are stopped after a swap

**Problem.** A worker kept training the table that it had opened after the name had gone to another ([bug 5401](../bugs/5401-training-a-swapped-out-table.md)). An idle worker hears of a new map only from the answer to its next call, so a check in the client alone lets that push through.

| Option | Why not, or why |
|---|---|
| Refuse a swap of a table that is being trained | Nobody can tell an idle worker from one that has ended. |
| Hold each acknowledgement until the client has the map that it shows | Every move or `set_lr` would delay all workers' pushes. |
| A lease: ask the catalog after a pause, as for wires | It adds a round trip to the pushes of every slow job, and rests on timing. |
| Leaders remember swaps in memory | A restart or a split forgets them. |
| **The catalog keeps a fence in the table** | Chosen. A push already carries the version at which its tables were opened. |

The fence is the version of the rename, and is set only when another table takes that name. So a plain rename disturbs nobody, and neither does a later use of the old name disturb those who opened the table under its new one.
A push may carry a later version than its table's, from another table or its client's own change. That client's map then shows the swap, and the client refuses by itself.

**Cost.** A leader passes once more over a push's section headers. The fence needs level 4, so before `finalize` the pushes of an idle worker slip through until its map is new. A job that was promoted by a swap must also open its table again. Nothing was measured.
