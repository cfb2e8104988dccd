# 0909: A leader kept handing over to a node that got entries but no votes

**How it showed.** Seed 9061009 of `--lasting`, the only failure among 1,500 new ones: a shard of five replicas went through 20 terms in 10 s. It kept serving, and lost nothing.

**Cause.** The node that the catalog prefers got nothing from three voters on the lane for small notes. Their statuses still came, since those ride with entries, so it said that it was fit to lead.
Their votes did not come. Each handover failed, another was elected, and that one handed over again a second later.

**Fix.** Every voter counts the elections in which another has stood as an heir, until it sees that one lead (`group/handover.rs`). As a leader it then waits 4, 16, and from then on 32 s before the next try.
A leader whose term ends after it has tried to hand over counts that too, since the heir's requests may reach nobody. A first version did not, and seed 9500329 found that with three replicas.
A leader that stops, is to leave its node or lacks the map does not wait. Nothing in the protocol has changed.

**Cost.** Once the links are mended, the lead can return up to 32 s later. While they are not, pushes still wait for an election once in 32 s.
A voter that the heir's request does not reach counts nothing, and so tries once itself if it is elected.

**Test.** `a_handover_that_cannot_succeed_is_not_repeated_every_second`, unchanged, those seeds, `a_handover_is_not_repeated_every_second_to_an_heir_whose_requests_for_votes_are_lost`, and `an_heir_that_got_no_votes_gets_the_lead_once_its_links_are_mended`.

**Attacked.** By reading. The first story has only lost its marker. That of the mended links was changed from leading at some moment within 35 s to leading at their end, which is stricter.
A lead that ends for another reason after a handover was tried counts too, which only delays the next try.
