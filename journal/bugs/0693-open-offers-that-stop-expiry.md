# 0693: Open: a train token can stop a shard's expiry

**How it shows.** [523](0523-made-up-offers.md) ignores offers for a session that does not exist. But any train token can open one, and its offers then keep every row of the shard.

**Two histories.** In both, the leader gets an offer of an open session every 5 s, tells it to come, and gets no push. In one, nobody means to send any. In the other, a worker was told to wait, and its link then loses
its large push again and again. That worker's rows must be there when the push lands. The leader has seen the same bytes in both, and an offer names no IDs.

**What was considered.** To count an offer only for some time after its grant would let that worker's rows expire, and would stop nobody: the token can open a new session each time, send a push out of order,
or fill the line so that its offers are declined. Each is also what an honest worker does after a fault. A cure needs offers and declined pushes that keep just their own rows, which is a change of the protocol.
Until then rows expire late, and never early.

**Test.** `test_offers_of_an_open_session_do_not_stop_expiry`, marked as open. It waits for a row to expire before its first offer. Without that, its offers could come before the leader had begun to count, and the bug did not show.

**Tried again.** A change of the protocol would not cure it either ([773](0773-open-no-protocol-tells-offers-apart.md)).
