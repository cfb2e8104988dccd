# 0567: A restart skipped a `Clear` among parked entries

**How it showed.** The store's model, which [parks at random](0381-an-unreadable-log-is-parked.md), failed within 1,500 cases, and so would have failed now and then with its usual 48. A shard's cleared `Meta` was back after a restart.

**Cause.** A restart takes a parked shard's entries from the parked files, and so skipped its records there. But a `Clear` also forgets the `Meta`.
No node is known to have met it, since a replica writes a new `Meta` between its `Clear` and its entries.

**Fix.** Such a `Clear` still forgets the `Meta`.

**Cost.** None.

**Test.** `a_clear_among_parked_entries_still_forgets_the_meta`.

**Attacked.** By reading only. The skipped `Clear` now does all that an applied one does, but to the entries, which the parked files decide. Nothing was found.
