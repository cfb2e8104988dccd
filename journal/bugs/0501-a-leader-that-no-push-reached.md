# 0501: A leader that workers reached neither directly nor through its followers stayed

**How it showed.** In the simulator, the workers were cut off from the leader, and so were the lanes on which its followers pass pushes on. It led for ever, and saved nothing.

**Cause.** A leader gave way only over work that it had seen.

**Fix.** A follower that has been asked to pass something on says in its status when its lane to the leader has confirmed nothing for 2 s, and the others then try theirs. It names no leader to clients meanwhile,
so they go through another. If a majority are no way to the leader, and could elect another, that is an impasse like the others. `--lasting` now gives a node that is cut off from a worker other faults too.
Passing pushes on over the control lane was rejected, since votes would wait behind rows.

**Cost.** One more field in each status. Followers cannot tell a detour from an entry node's everyday work, so such a leader may give way though all workers could reach it directly.

**Test.** `a_leader_that_no_push_reaches_gives_way`, `a_worker_goes_round_the_followers_that_cannot_pass_its_pushes_on`, and `one_follower_that_can_pass_nothing_on_deposes_no_leader`.

**Attacked.** By reading, and with `--lasting` seeds. The new obstacle needs a blocked lane at a majority, where any confirmation in 2 s clears it. Nothing was found.
