# 0380: Three voters of five showed what two of them held

**How it showed.** A pull showed a push that two lost disks then erased ([372](0372-a-regrowing-shard-shows-too-much.md)). A table that was created just as the third voter failed was listed likewise.

**Cause.** [140](0140-a-minority-acknowledged.md) held back the acknowledgement, and nothing else. Two of the three commit and apply an entry.

**Fix.** The commit cannot wait, as 372 proposed: the changes of members that let the group regrow stand behind that entry in the log, and a later leader cannot know whether it may drop it.
So the answers wait (`replica/group/showing.rs`). Among three voters of five, rows, pages, changes, writers' positions and the catalog's latest map leave a replica only once
all three have the last visible change that it has applied. Rows are read first and then withheld, or a steady load would starve them. The promotion of a fourth takes three, and ends the wait.

`drain` and `repairs` must work even then, so they take the map from the leader's node, without a barrier.

**Cost.** Among three voters of five a pull can wait for a status from the others. If one of the three fails with a change under way, which under load is likely, the group shows nothing until
it is back or a fourth votes. The same holds if a replica restarts while one is away. No message or stored form has changed.

**What it does not cover.** While the catalog does not answer, a client opens a table that any node's map lists, as before. If that table is then lost, its calls fail aloud. A push that is saved to it puts it on a majority.

**Test.** `test_what_a_regrowing_shard_of_five_has_shown_outlasts_two_disks`, the stories in `showing.rs`, and the planted bug `minority-shows`.

`two_of_three_voters_of_five_acknowledge_no_push_and_change_no_table` required pulls from two voters whose third had crashed under load, which is this bug. It no longer does.
`two_of_three_voters_of_five_show_what_all_three_hold` requires them of each of the two, after a crash at rest.

**Attacked.** By reading, and by running its stories. What it did not cover is mended in [565](0565-a-table-that-two-of-five-hold.md). The changed story is as strict about pushes and tables, and the pulls that it dropped were the bug.
