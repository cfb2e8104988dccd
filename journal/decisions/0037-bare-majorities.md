# 0037: Old disks from a group that is growing

> **Partly superseded** by [0092](0092-the-fourth-voter-counts-at-once.md) for the promotion of a fourth voter, and by [0044](0044-rollbacks.md), since `recover` no longer goes by the wall clock.

[025](0025-lives.md) left two cases open. One could give a wrong answer with a minority of old disks, and one could need `recover`
where it should not. Each now has a story that failed first.

## Three voters of five

After `recover`, five replicas grow from one voter. At three, two nodes are a minority of the replicas and a majority of the
voters. Two stale marks from that time served old rows. I had written that this cannot be told from a crash.

| option | |
|---|---|
| Believe no mark at three voters (dee17d2) | It closed that case, but a plain crash could then need `recover`. And a second reader showed that marks were not the point: two *rebooted* old disks took the word of the third voter, which had been cut off while they grew the group, and overwrote committed entries. |
| Promote the fourth voter only when all three know of it | Not built. If the third were lost for good, the group could never grow. And two old disks would still forget what they had acknowledged as two of three. |
| **Three voters recover one at a time** | Kept. Both witnesses must be proven themselves. |

One at a time, the second node to leave a mark behind has already synced the first one's later life, so they find each other out.
That leaves the very moment of the fourth promotion, after which two may recover together. At first a mark from then was not
believed; the rule that replaced this is below (`replica/regrowth.rs`).

**The price.** Two reboots at once, while a shard has three voters of five, take a second `recover`. `status` says so. An older story had
let exactly that heal by itself on its way to something else, and was staged anew.

**It was still wrong.** Another reader wrote random runs that aim every fault at old disks and changes of members. They failed
33 times in 20,000, where 200,000 of the usual seeds had shown nothing of the kind. With stories, that gave four findings:

| | |
|---|---|
| The third voter was named only in the asker's own log, which the rule did not look at. | Mended. |
| A witness that had its floor, but not yet the entries, vouched for a second old disk, and its own floor then sank. | Mended. |
| A disk from before a promotion heard of the new voter only from a leader, and without that disk there was none. It struck three replicas too, and was also the usual seed 80556. | Any member now tells it. |
| Marks from before a *second* `recover` still serve the shard that it replaced. | Not mended. For a sole voter that is the price of getting over a crash, and was known. `docs/guarantees.md` now states it for five replicas too. |

Those runs are now `embedps-sim --turnover`, and part of `make test`. Their first 88,000 seeds found two more:

| seed | | |
|---|---|---|
| 81202 | Two of three elected a leader while the fourth promotion was in their logs. Both went back to older disks, and since the others knew of four voters, they recovered together. The term was then used again. Nothing had been saved in it. | While that promotion is pending, an election takes three of the four. That also made the rule about marks needless. |
| 54719 | A sole voter lost the entry that promoted a second, who had heard of it and did not hold it. The shard rightly refused, but `status` blamed the network. With a slightly newer disk it would have served. | A floor is never below the committed members, and `status` names `recover`. |

The rule of three votes then stuck 22 seeds of 49,000, in two ways. The third voter and the fourth waited for each other to recover,
so now only the three count as "one at a time". And two that could not elect still served pulls, so `recover` left them alone; now
they do not.

## A `recover` that nobody remembers

A third reader let two of five go back to disks from before a `recover`. The next one then chose the same index and term, the next
multiple of 2^40. When a rebooted disk from between the two returned, its map was the newest, and four sound replicas deleted themselves.

No node can know of such a `recover`, so the order has to come from outside. The new index now follows the operator's wall clock, a
thousand for each millisecond, and so do a recovered catalog's table IDs. A random index was no option: the forgotten one might be
higher. If the clock is behind the log, the index jumps as before, and this protection is lost.

That fix had a bug of its own, which the next reader found. Two operators with one plan used to choose one index, and the second order was
taken for a copy of the first. Now it outranked it, and could restart a healthy shard from a replica that was behind. An order now also says
what its plan had seen, and a node that knows newer members refuses it.

## A learner that does not know

A recovering voter waits until somebody's log is as long as the best that it has heard of. A learner could have the best log
without knowing that its promotion was committed, and then nobody could be elected. In a group that was a voter short, its log could
not be ignored either.

| option | |
|---|---|
| Let that learner stand | Not built. A recovering voter does not always ask it, so it could count a forgotten vote. |
| Take a promotion that all voters hold as committed | Not built. The old disk may be from before it. |
| **A learner takes no entry beyond its promotion until it knows that to be committed** | Kept. Whenever its log matters, it can stand. |

It costs the learner a round trip, once. The rule for the floor lost its special cases for short groups and for the catalog.

**Guessed wrong.** That the first case needed stale marks, that my argument for its rule was complete, and that the second was too narrow to stage. A story hit it with its
third seed.
