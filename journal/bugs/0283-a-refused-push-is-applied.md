# 0283: Open: `recover` from a deposed leader can apply a push that was refused

**How it showed.** A leader crashed alone with a push in its log. The other two were out of memory, and refused it when it was sent again. They were destroyed, and `recover` applied it.

**Cause.** `recover` applies the whole log of its source, since any entry there may have been acknowledged.

**Why it is open.** No `recover` can mend it. Had the leader got the push to one follower, acknowledged it and then crashed, its disk would be the same, and nothing else is left. So dropping the
end of the log would lose saved pushes in the common case, to spare a refused one in a rare case. The other way is never to refuse a push that was sent to an earlier leader. It would then end in doubt, or
be applied beyond the memory limit. Either gives up a promise for a single crash, to keep one for the loss of a majority. The plan now names the risk, which is no fix.

**Test.** `test_recover_applies_no_push_that_a_later_leader_has_refused`, expected to fail.

**Attacked.** A second reader tried to make the two disks differ: the leader could sync its commit index before it acknowledges. That is not enough. Let the leader crash after it has sent the push on, and its heir acknowledge
the retry. The first disk is then the same as if the heir had refused it, and holds the only copy of a saved push. Only the client knows which it was, and it may be gone. The argument holds.
