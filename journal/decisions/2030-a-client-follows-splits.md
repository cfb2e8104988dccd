# 2030: A client follows splits

**Problem.** A client kept the epochs of its first map, so after a split it would have been declined for ever. The model ([1841](1841-a-split-is-a-handover-between-two-groups.md)) gives the rules for one split of one push. A real client also has layouts that PyTorch keeps for several steps, pulls that land in the caller's memory, deletions in pieces, and lists of shards in its errors.

## Where a call is divided

These were weighed, and only the last was built.

| option | verdict |
|---|---|
| Fail the call inside the client, and plan it again | A push no longer has its caller's arrays, and a matrix is in the order of its layout, which autograd has seen. |
| Let the parent forward the other half | A sleeping client could keep that path busy for ever, through any number of generations. |
| **Divide the encoded part in the core** | Each plan remembers its routing. A section's values are copied as words, so every wire form and action works alike, and the simulator runs the same code. |

A pull's pieces are joined into the answer that the parent would have given, so nothing downstream knows of the split. If one heir is down, only its IDs are missing.
Dividing copies one shard's unanswered parts under the client's lock, once for each split.

## Beyond the model

- **An epoch does not name the heir.** The worker's map may show child 8 pending, which was given up, while the parent has ceded the same range to child 9. A later map without either would have looked like an undone split, and left pushes in doubt with no disaster. The decline now names the child.
- **A child gets the session only if a part is unanswered.** An idle session may have been ended by `recover` long ago. The parent can say since when, and a child cannot.
- **An empty half does not count for its push.** It must use up its number, but a push should not wait for a shard that has none of its rows.
- **After an undone split, an unsent batch is in doubt too.** Its first half would move the writer's position, and the second would be skipped as a repeat. Other unsent parts go into the new session.
- **A call about writers starts over** if a shard splits before it has answered. An earlier answer holds for the heirs. Sending the child a `Take` without a look could have fenced a newer process on that child alone.
- **`push_available` computed `ok` from a later `shard_of`.** A split in between would have marked unsent IDs as sent. The mask now comes from the routing by which the push was taken.

A unit test found that a whole map left out abandoned shards, whose numbers are places in a list. No new worker could have connected after a cancelled split and a later one.

## The benchmark's oracle

The checker wants a push's rows on one shard to move together. Two rows of a shard may come apart in a split, and single rows would hide torn pushes. The hash has an inverse, so the oracle now takes two IDs with neighbouring hashes.
