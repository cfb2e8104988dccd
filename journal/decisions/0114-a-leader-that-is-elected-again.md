# 0114: A leader that is elected again without a committed entry halts

**Problem.** Seeds 2639 and 25014 of 32,000 with `--rollbacks` left a group that neither served nor halted, and `status` did not name `recover`.
Two voters had gone back to old disks and marks, and committed entries in term 3. The third held an entry of term 4, and after a restart no longer knew it to be committed.
So no replica saw two committed entries in one place. The third won every election by its last term, and proposed [`Halt`](0044-rollbacks.md) each time.
But a follower takes no entry in the place of one that it has committed, so that never committed. No wrong answer was given.

| option | |
|---|---|
| `status` names `recover` for a long lack of a leader | It cannot tell this from a bad network, and the elections would go on. |
| The leader halts at once | A false alarm if it was merely deposed. |
| A follower halts when an append differs from what it has committed | A false alarm too: it can learn of a later term's commit from a peer while it still follows the deposed leader. |
| **The leader halts if it wins a later election and still lacks the entry** | Kept. The entry was committed before it stood, so with sound disks it could not have won. |

The second election proves what the commit of `Halt` would have proved, and needs no follower's log. It costs about a second. The leader keeps the claim in memory
only, since after a restart it hears it again.

The story `a_leader_that_can_commit_nothing_halts_when_it_is_elected_again` failed before. Both seeds now pass, and so do 3,000 further ones. The rule has not been tried in the exhaustive model.
