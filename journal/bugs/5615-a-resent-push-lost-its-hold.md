# 5615: Rows expired while a slow push was sent for the second time

**Found by** the tester of the fixes to the core, who broke [5600](../decisions/5600-an-upload-belongs-to-its-connection.md).

**How it showed.** A push took 20 to 28 s to arrive, and was sent again after a reset, a drain or a large split. It was acknowledged, and half or all of its rows had lost their earlier value.

**Cause.** The second attempt was a new upload with a later start. Once the first one's hold had lingered for 12 s, the rows that had expired during that attempt were swept.
I had thought that a second attempt is always offered first, so that its leader inherits the hold. It is not under a standing grant, and an offer can wait behind other shards' parts.

**Fix.** An upload fails if its connection ends, its node falls silent, or a request on it is declined for any reason but a busy leader. A node that knows of a failed upload keeps its hold while it knows of any other upload of that team, for up to ten minutes.

| option | why not |
|---|---|
| Offer every part that has been sent before. | The offer can come too late, and workers of earlier releases do not do it. |
| Let each upload inherit the start of any hold that it overlaps. | Two slow workers would stop expiry for good. |

**Cost.** After such a failure, a team that always has slow requests sees its rows expire up to ten minutes late. A second attempt that takes longer than that is not covered.

**Also.** A node ignored an upload if no table had an expiry at its start, and so missed an `alter` meanwhile. It now records every upload, and only tells and holds while some table expires.
The same tester showed that `drain` called a silent node empty, which it cannot know.

**Tests.** `test_rows_outlive_a_slow_push_that_is_sent_again`, and those of `push/uploads.rs`.
