# 0115: A planted bug for each new rule, and attacks that reach the new requests

**Problem.** All 113 planted bugs were caught, but many of this round's rules had none. And the fuzzers made up the new requests from
nothing, so those seldom named a cut, a writer or a bookmark that existed.

**Planted bugs.** There are 48 more. For nine rules the test that seemed to hold them passed with the bug, or failed only by
accident, so each got a test of its own:

| rule | why the old test was blind |
|---|---|
| A client's claim commits an entry only if it is signed. | The forged claim named an entry that no log held. |
| A second leader of a term halts its follower. | The story passes without that rule. |
| So does another committed entry in the place of its own. | The first seed to fail was the 470th, over the words of `status`. |
| An order of `recover` from an old plan is refused. | Only a forced order shows it, since otherwise the group is asked. |
| After a halt, `recover` keeps the branch with the most pushes. | The test on real processes passed without that rule. |
| A writer needs its name on every shard, and a new key for each try. | 2,000 seeds with `--writers` passed without the first half. |
| A leader that lacks a committed entry halts by itself only after [another election](../decisions/0114-a-leader-that-is-elected-again.md). | 2,000 seeds raised no false alarm without that wait. |
| A batch goes to every shard. | The simulator tripped over its own bookkeeping before it judged anything. |
| A mark on a disk proves nothing. | The test on real processes failed only by waiting 90 s for a later step. |

The roles of cuts, restores and positions, and the IDs of tables after a rollback, got unit tests too. A bug can now be planted in Python's native module.

**Left without a bug.** The early commit is also withheld from a follower that recovers, and among three voters of five. Those
conditions are [stricter than the model asks](../decisions/0057-early-commit.md), and we have no story that needs them.

**Attacks.** An honest client now makes every kind of request, and the attacker changes those. Before, a claim could hardly be made up at all: each of its
raw bytes was drawn as a large number, and one that did not fit spoiled the message.

They found one panic. A node that lies could send a map with a table so wide that the width of its whole rows wrapped round, and an
assignment to it then ended the node that checked it. Such a push is now refused.
