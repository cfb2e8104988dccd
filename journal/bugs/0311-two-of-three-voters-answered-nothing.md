# 0311: Two of three voters of five answered nothing at all

**How it showed.** A group has regrown to three voters of five, and one fails just as a push or a change of the tables arrives. From then on snapshots of the
shard wait, and `drain` and `repairs` get no answer, until there is a third voter again.

**Cause.** A leader answers in the order of its log. The two committed that request and could never acknowledge it, and all others waited behind it.

**Fix.** While a voter that it needs is silent or cannot write, the leader declines what would be saved, also if that is in its log already. The client sends it again,
as after an election. Shards now do so as the catalog did, so the two no longer take pushes that they cannot acknowledge, and their rows do not age.

**Tests.** `two_of_three_voters_of_five_answer_what_saves_nothing`, `two_of_three_voters_of_five_save_again_with_a_fourth`.

**Cost.** Among three voters of five, pushes are also declined while one of them has a full backlog.
