# 0141: A replica that was invited before `recover` had pushes applied twice

**How it showed.** A leader invites a node, and applies pushes whose answers are lost. `recover --force` runs, and the invited replica joins the
new history and comes to lead it. The workers come back, and their pushes count twice, with no error.

**Cause.** A replica tells a client how long ago `recover` ended its session, and the client sends again what it first sent since. The replica
counted from when it was made, which here was before the `recover`.

**Fix.** It counts anew whenever it adopts members of another history.

**Test.** `a_replica_that_was_invited_before_a_recover_has_no_push_applied_twice`, with its control, and the planted bug `history-dated-from-invitation`.

**Cost.** None.

**Attacked.** A second reader followed every way into a history: an invitation, a copy's first parcel, a restart and an order. Each dates it no earlier
than it began. The story differs from the one that showed the bug only in taking its order from the plan of `recover`.
