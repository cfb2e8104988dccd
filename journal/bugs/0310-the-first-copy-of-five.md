# 0310: Of five replicas, the first copy after `recover` replaced a better checkpoint

**How it showed.** `recover` starts a shard of five anew from a replica that lags. A node with every push comes back, retires, and copies the new history.
The first node is then lost. The next `recover` finds only that copy, though the new history never had a majority, and saved nothing.

**Cause.** A node has one checkpoint for each shard, and a copy ends by writing its own. With three replicas that makes the majority. With five it makes two.

**Fix.** A copy does not end while the checkpoint on its disk is of another history and has more pushes, until it makes a majority with the voters and the other
learners that have all rows. Those tell each other, or two would wait for ever. Until then it does not count as whole, so `recover` takes the checkpoint.

A checkpoint with no more pushes gives way at once, as `recover` would prefer the copy anyway. Holding that copy back would leave the best rows on one disk.

**Tests.** `of_five_a_checkpoint_with_more_pushes_outlives_the_first_copy`, `of_five_two_copies_together_replace_checkpoints_with_more_pushes`, and the planted bug
`first-copy-of-five-replaces`.

**Cost.** Such a node becomes the second voter only with a third. No push waits longer for that.
