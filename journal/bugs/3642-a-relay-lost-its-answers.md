# 3642: A relay lost its answers

**Found by** the simulator, as [1027](1027-open-a-relay-that-loses-answers.md). A worker was cut off from its leader, one follower could not send entries, and the other got no small notes. The worker had 8 of 300 pushes saved.
The story had since been eased, by replacing the dead connection after 12 s.

**Cause.** Answers to relayed requests take the lane for small notes, and nothing measured it. The follower missed nothing else, since statuses ride on entries.

**Fix.** While a link carries such answers, it pings the peer on their lane once a second. If no pong comes for a second, they take the lane for entries, unless that is blocked. No election is needed, and release 0.3 answers pings too.

**Cost.** Two small packets a second on such a link.

**Test.** `a_worker_is_served_though_one_relay_cannot_send_and_the_other_loses_answers`. Its connection stays dead again, as do those of `--lasting`. The first pushes still take 5 to 11 s, while the client finds the one way that works.
