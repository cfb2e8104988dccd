# 0464: A follower hung when its destination was made anew

**How it showed.** It neither filled the new cluster nor exited.

**Cause.** A client is tied to its cluster, and every error after the start was tried again.

**Fix.** When either catalog has not answered for 15 s, the follower asks who is at that side's addresses. If one leads to another cluster, it exits with 1.

**Cost.** None.

**Test.** `test_a_follower_goes_on_or_exits_when_the_destination_is_made_anew`.

**Attacked.** Run with a source made anew, with other shards and rows: the follower exits, and its successor becomes equal. That is now `test_a_follower_exits_when_the_source_is_made_anew_and_its_successor_starts_over`.
