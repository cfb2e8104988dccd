# 3000: A move gave one zone a majority

**Found by** the tester of the operator's tools.

**How it showed.** After one node was added to each of three zones, the voters went from `abc` to `aac`, and `status` said well. Losing that zone lost five of six acknowledged pushes.

**Cause.** After a promotion the leader removed the first leaving voter other than itself, whatever its zone. `status` took the voters from the map, which lags.

**Fix.** `leader/spread.rs` allows a promotion or a removal only if no zone or host gains a majority that the target does not give it. Among equal removals, the one that spreads best is made.
A leader that must go hands over first. The catalog moves by the same code. `status` counts the newest voters that any replica reports, with the same function.

**Options.** Pairing each learner with a voter misses a group that is one short, where the promotion alone does the harm (`ab` to `aab`). Some step is always allowed: from an odd number of voters any is,
and from an even number a zone that has half of them either loses one or a third zone gains one. Only hosts whose nodes claim different zones can block all steps, and then the rule yields.
A handover without the usual delay was tried, to shorten the time with four voters. One pull then failed in a story of placement, and it was taken out.

**Cost.** A finished copy may wait for another. A swap still has four voters for a moment, two in one zone. Losing that zone then stops the shard, but loses no push; only joint consensus would avoid that.

**Test.** The simulator checks every change of members (`sim/spread.rs`). The story is `no_step_of_growing_or_shrinking_gives_a_zone_a_majority`.

**A second route.** Seed 3885, and seed 1929 with `--lasting`, removed a given-up voter in the middle of a swap, which left one zone two of three. That removal now obeys the same rule.
