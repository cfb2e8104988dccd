# 3864: A drop that had happened was called refused

**Found by** trying [a lead](../reviews/3860-what-came-of-the-leads.md), in a story of the client.

**How it showed.** A drop's answer is lost with its connection. The client has meanwhile been given a train token, so its second copy is refused. The call raised that refusal, though the table was gone.

**Cause.** Any copy's refusal ended the call. So it did for an `alter` or a rename.

**Fix.** While another copy may have been applied, a refusal stands only if the latest map shows the table unchanged.

**Test.** `a_drop_whose_second_copy_is_refused_fails_only_if_the_first_has_done_nothing`.

**Cost.** One more request to the catalog in that case.
