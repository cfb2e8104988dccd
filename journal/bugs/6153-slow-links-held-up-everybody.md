# 6153: A few clients on a slow link stopped everybody's pulls (H104)

**Found by** the tester of limits.

**How it showed.** Sixteen clients pulled 4 MB each over 4 Mbit/s. A pull of 100 rows over a fast link then waited for up to 17 s.

**Cause.** All answers shared one bound. Those that crawled were never stalled, so nothing freed it, and the limit on slow clients began only with their second answer.

**Fix.** The memory is divided into rooms, by size, role and the pace of the client's link. A client shares a room with the quick ones only once it has taken such an answer promptly ([6150](../decisions/6150-one-line-at-every-size.md)).

**Test.** `tests/overload/test_pulls_beside_slow_links.py`, and `first_answers_that_crawl_over_a_slow_link_hold_up_no_small_pull_and_no_worker_that_has_been_quick`.

**Cost.** All rooms together can hold twice as much as the one bound did, and one answer more for each. That is about what a node with few clients could hold before.
