# 733: A malformed map had a leader propose its tables without end

**How it showed.** The attack `frames` took all of the machine's memory, once other changes had moved its seeded inputs on to this case. Only a peer with the cluster's secret can send such a map.

**Cause.** A leader takes a new claim for its tables when the map is about to forget the old one. This map was forgetting its own, so the new claim was due again at once.

**Fix.** A leader that has the map's own claim takes no other.

**Cost.** None.

**Test.** `frames` in `crates/hostile`, unchanged.
