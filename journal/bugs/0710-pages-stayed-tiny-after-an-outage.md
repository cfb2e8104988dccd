# 0710: The pages of `changes` stayed tiny after an outage

**How it showed.** In review of [651](0651-changes-on-a-slow-link.md). An outage makes calls time out too, and three of them shrink the pages to a few rows. They doubled only after a call that took under a quarter of its timeout.
With a short timeout, and a distant cluster or many shards, no call is that quick. So that client never caught up again, though it had kept up with full pages.

**Cause.** All of a call's time was put down to the size of its pages.

**Fix.** The quickest call since the last timeout shows what any call takes. Only the time beyond that counts.

**Cost.** The first call that succeeds always doubles the pages, so on a slow link one more may fail.

**Test.** `pages_grow_back_after_an_outage_though_no_call_is_quick` and `pages_grow_no_further_than_a_slow_link_allows`, on a model of the link.

**Attacked,** by reading only. A page keeps at least 16 bytes, so it never turns into a mere barrier. One cost was not named: if a single call after the outage is quick, and all later ones take a quarter of the remaining time longer whatever their size, the pages stop growing. They go on at the next quick call, or with a longer timeout. No change is lost, and `more` says that the reader is behind.
