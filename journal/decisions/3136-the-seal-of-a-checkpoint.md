# 3136: The seal of a checkpoint

A checkpoint's head is of one moment, and its pieces of later ones. Only the log joined them. So [the wrong log](../bugs/3131-a-truncated-log-committed-discarded-pushes.md) went unnoticed, and
[without a log](../bugs/3134-a-replay-after-recover-from-a-checkpoint-was-wrong.md) the writers' positions were wrong. These ways were weighed; only the last was built, and none was timed.

| way | why not |
|---|---|
| Make the positions unknown. | It would stop every writer after the usual `recover` of memory mode. |
| Add the entries between the stamps. | Memory mode would write most pushes to the disk. |
| Store all positions with each piece. | A thousand writers in a thousand tables would make a million for each piece. |
| Note the positions that move, in the table that is being cut. | |

The seal is one more piece, for no rows, and a word in the head announces it. Earlier releases pass over both, so it is written at level 1 too.

`recover` keeps the positions in the shard's state as *stairs*: from this hash on, the rows hold the batches below that number. They go into checkpoints, copies and children, and each step
ends when its writer passes it. That changes what an entry does, so it needs level 2.

A position becomes unknown, which stops its writer, where stairs cannot be had: at level 1, without a seal, beyond 512 Ki steps or about one for each KiB of rows, in a table that a restore or a split was
still filling, and in a snapshot that is cut before the writer has replayed.

An overdue checkpoint leaves out the rows that are newer than its head. Those lack batches that their neighbours hold, which no stairs can say, so it stops the writers that pushed to such a table meanwhile.
