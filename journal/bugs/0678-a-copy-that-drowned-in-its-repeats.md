# 0678: A copy over a narrow link drowned in its own repeats

**How it showed.** Four shards of 6 MiB together need 25 s over 2 Mbit/s. After 150 s one was copied, and the catalog had called the node one that gains nothing.

**Cause.** A copier asked again every 2 s until its first parcel came, and each repeat queued another MiB on the same link.

**Fix.** While the source that was asked is heard from, each repeat doubles the wait, up to 64 s. A silent source is left as soon as before. The same copy now ends within those 150 s.

**Cost.** If the lanes for copies from all sources were cut, or parcels lost again and again, a copy may rest for as long again, up to 64 s. Some parcels still travel several times.

**Test.** `a_copier_asks_living_sources_ever_more_rarely_for_a_late_parcel`.

**Attacked.** Without the doubling its test fails, with 12 repeats where 6 are allowed. The rest was by reading. The wait begins anew with each parcel and each refusal, so one source with a cut lane costs one usual timeout.
A source that dies during a long wait is left within the usual time. The arithmetic saturates. The rest of up to 64 s also holds for a voter without whose copy its shard has no majority. Nothing else was found.
