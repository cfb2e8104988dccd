# 1223: Open: a sound node is given up across one cut lane

**How it shows.** `--lasting` with seed 61016844, also on 3e2e1b9. The lane for small notes is cut between n0 and n2, for good. The catalog's lead goes from n2 to n1, which gives n2 up, and then to n0, which removes it as a voter.
The catalog goes on with two voters, and n2 does not return while the cut lasts. Nothing is lost.

**Cause.** Read from the trace only. The leader n0 never hears n2, so n2 stays given up. Why n1 took it for silent, which [581](0581-a-deaf-leader-removed-a-sound-voter.md) was to make harmless, is not established.

**Fix.** None was tried, for lack of time.

**Test.** `a_node_that_one_peer_cannot_hear_stays_a_voter` replays the seed, and is expected to fail.
