# 0966: A replica that retired passed on entries that were never committed

**How it showed.** [927](../reviews/0927-the-whole-core-read-anew.md) suspected it, and a story shows it. A leader is cut off together with a learner, whose request it holds while its slow disk reads entries back.
It retires for a forced order that is then given up, and the other two voters go on. The learner gets the leader's last entries as committed, though no other voter has them. A forced order calls no learner, so that one does not retire.

**Cause.** A replica that retires applies its whole log, since any entry may have been acknowledged. It took no new requests, but still answered those that it held. So did one that takes over for `recover`, and both did so for tails, which name a commit too.

**Fix.** Neither answers a request for a parcel or a tail (`replica/group/mod.rs`). The asker turns to another voter, as it did at its next request.

**Cost.** None.

**Test.** `a_replica_that_retires_passes_on_no_entry_that_was_never_committed`. The planted bug is `retiring-replica-feeds-a-copy`. Tails and the takeover were only read.

**Attacked.** By reading, and a run of the story. A request that is held over a takeover is answered in the new history's name, which the asker turns away. A parcel whose piece was already being cut is still sent, but its entries
were chosen before, and the copier learns no commit from its note. That note does name the end of the log, so a copier that had committed another entry there would halt. That is proved and mended in [1011](1011-a-late-piece-named-an-uncommitted-entry.md).
