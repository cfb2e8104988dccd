# 2350: Judging the promises across splits

The independent check notes each push with its keys' shards, and each outcome by shards. A split makes those names depend on the client and the moment:
"saved on shard 0" may cover keys that the next reader finds on shard 5. Its receipts, one new key for each shard, would also give a replayed batch other keys than its first try.

| Option | Why, or why not |
|---|---|
| Keep the names from the time of sending | Wrong for a push that is saved on one half alone, and for a snapshot that a client with an old map notes. Not built. |
| Compute the final ranges beforehand | The oracle would have to know how shards are divided. Not built. |
| Rename the whole record by the shards of the last read | Chosen (`relabel.py`). No rule of the oracle changes. Partial outcomes are noted by keys, and a push has twelve receipts whatever the shards are. |

The cost is that "a push is whole on its shard" is judged within the final shards only, which is weaker for a snapshot from before a split.

Faults strike within 300 ms after a node logs a step of a split, if one comes. The kept relay is tried at its real threshold, on 48 nodes in 16 replica sets.
No metric shows relayed pushes, so that scenario checks the number of sets alone. Upgrades still have no scenario, because there is only one level.

A renamed record can still fail: with one receipt erased it breaks P1, with one doubled P2, and with reads dated a second later P3.

## A false alarm

In the first runs of both split scenarios, all paused workers died without a word, and so did paused nodes of `restores`, with SIGHUP. The check ran in the background,
and its shell had exited just then. A paused `sleep` dies in the same way. So keep the shell open while the check runs. A failed worker's exit code is now in the evidence.
Those runs also wrote 750 MB of whole tables into one record, so the new scenarios take a snapshot and the changes every 4 s instead of every 2.
