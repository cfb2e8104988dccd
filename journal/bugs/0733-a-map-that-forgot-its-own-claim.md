# 0733: A malformed map had a leader propose its tables without end

**How it showed.** The attack `frames` took all of the machine's memory, once other changes had moved its seeded inputs on to this case. Only a peer with the cluster's secret can send such a map.

**Cause.** A leader takes a new claim for its tables when the map is about to forget the old one. This map was forgetting its own, so the new claim was due again at once.

**Fix.** A leader that has the map's own claim takes no other.

**Cost.** None.

**Test.** `frames` in `crates/hostile`, unchanged.

**Attacked.** By reading. A sound map holds its own claim in its newest reign, so it never forgets that, and the fix changes nothing for it. After one proposal a leader goes by `proposed_map` for the rest of its reign, whose claim and tables are the map's, so no other condition is due twice for one map. Nothing was found.
