# 0084: Entries beyond the promotion of a fourth voter

> **Superseded** by [0092](0092-the-fourth-voter-counts-at-once.md). The fourth voter now counts at once.

**Found by** turnover seed 2860 at `e44057e`: "two entries are committed at one index". A catalog of five replicas was growing again after `recover`, and had three voters, one of them cut off.
The leader sent the promotion of a fourth and two more entries in one append. The other voter took all three, so two replicas committed them, while the fourth
[stopped at its own promotion](0037-bare-majorities.md). Then those two went back to old disks. Since the promotion was known to be committed, they could recover together, and the two entries were gone.

No acknowledged push was lost, since an acknowledgement needs three of the four. The catalog noticed, and halted. But two old disks of five must not do that.
The gap is probably as old as that rule, and the link's turns made it wider: the fourth used to get the missing entries at once.

**Choice.** A voter, too, takes no entry beyond that promotion until it knows it to be committed. Whatever follows then needs three of four.

**Left open.** A new leader can commit its predecessor's promotion only through an entry of its own, so voters cannot wait for that one. Two replicas may then commit
beyond it. If both forget before the fourth has those entries, the result should be the same halt. No seed has shown that, and the rule was not tried in the exhaustive model.
[092](0092-the-fourth-voter-counts-at-once.md) closes that, and replaces this rule.
