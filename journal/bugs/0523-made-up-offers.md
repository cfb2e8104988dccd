# 0523: Made-up offers stopped expiry

**How it showed.** With an offer every 5 s for a session that did not exist, no row of the shard expired.

**Cause.** The leader took any offer for a push that waits.

**Fix.** An offer that is taken counts only if its session is open, or the leader is too new to tell. What is declined always counts: a first try that
ignored that too let rows expire under a worker whose session `recover` had ended, as a story showed.
An offer of an open session still counts. No node can tell a worker that never sends its push from one whose link has yet to deliver it, and rows must never expire early. A train token may keep rows alive by pushing them anyway.

**Cost.** None.

**Test.** `test_made_up_offers_do_not_stop_expiry`.

**Attacked.** An open session is all that it takes to go on as before. That stays open ([693](0693-open-offers-that-stop-expiry.md)).
