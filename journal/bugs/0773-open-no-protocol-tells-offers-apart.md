# 0773: Open: no protocol tells an idle offer from a push that waits

**How it shows.** As in [693](0693-open-offers-that-stop-expiry.md), which hoped for a change of the protocol.

**What was tried.** An offer held up expiry only if it was declined. That is the planted bug `granted-push-not-awaited`: a worker whose link carries its offers and loses its push then loses its row.

**Two histories, under any protocol.** A waiting push may have millions of IDs, so no short message names them. In one history a worker's link delivers its short messages, and no more than a part of its IDs.
In the other a token's holder sends just what that link delivered. Any row that is due may be among the missing IDs. A leader that deletes it loses the first worker's row, and one that does not is stopped by the second.

| option | why not |
|---|---|
| The offer carries the IDs | On that link it then never arrives, and the rows expire that are kept today. |
| The leader asks for the IDs, and waits 12 s | The same rows expire. And a new session for each wait still slows the age twelvefold. |
| The offer carries a filter of its IDs | A full one keeps every row, and a large push's is full. |
| A session whose grant has lapsed counts no more | Sessions are free, and honest grants lapse too. |

Offers are also only one way. A push that is out of order, that names tables which the shard lacks, or that has more IDs than the node can hold, keeps every row as well. Each is what an honest worker may send.

**Fix.** None. Late expiry costs memory, which is bounded by refusing pushes, and early expiry loses saved pushes. A train token could as well read all IDs and push zeros to them.

**Test.** `test_offers_of_an_open_session_do_not_stop_expiry` stays marked as open. The story `a_row_outlives_a_link_that_carries_offers_and_loses_the_push` is the other history. The leader sees the same in both, and they ask for opposite results.

**Attacked.** By reading. The two histories hold for as long as a worker's rows are to be kept before its IDs have arrived. That is a choice: a push that takes over 12 s to arrive after its grant does not keep them today.
But a deadline would cure nothing, since a declined offer must keep its rows, and a token can have its own declined. No fix was found.

**Checked again,** by reading, against the code and the guarantee that time in which a push is kept waiting is not counted. The argument holds for any protocol: a token's holder can run the real client behind a link
that it breaks itself, and tokens name a role and no worker. Three more options fail. IDs that trickle in short messages can be sent for ever, in new sessions. An offer that names its tables can name all.
Rows that are hidden, and kept for the late push, are read as initial too early, and free no memory. Only a weaker guarantee would end it.
