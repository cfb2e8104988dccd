# 0057: The early commit

**Problem.** A push is acknowledged once a majority *know* that it is committed. With turns, telling them and hearing back
costs two more turns, and an extra packet each way.

**Choice.** Of three voters, a follower that has synced an entry of its leader's term commits it, and its confirmation says
so. An exhaustive model of one shard found that unsafe as stated, and safe with the three conditions in
`trust/early_commit.rs`. The code is stricter than the model in four ways, which cost nothing in a steady group: it never
commits a change of members itself early, nor anything while the follower recovers, nor among three voters of five, and
the answer that shows it the present lives must be a voter's.

- **Decide when the append arrives.** The simpler rule, "commit whatever of this term is synced", would also commit an append
  that came from an earlier life of the leader before the follower knew better.
- **`Halt` needs no exception.** A follower commits it only in the term of the leader that proposed it. Had another leader
  committed anything since, one of the two would have left that term.
- **A client's claim commits too.** The slower follower may still wait for its turn when the client's next pull arrives. The
  claim is signed and names a committed entry, so the follower applies that at once.

Each condition has a planted bug. Those of the second and third need a late append at just the wrong moment, so unit tests
catch them, not the random runs.
