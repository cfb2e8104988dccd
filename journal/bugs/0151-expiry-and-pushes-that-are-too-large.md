# 0151: A push that was refused as too large let its rows expire

**How it showed.** With `expire_after=3`, a row that was in such a push twice a second was gone after 8 s.

**Cause.** A node dropped the payload of such a push as it read it, IDs and all. So the entry that refused it kept no row.

**Fix.** The node collects the IDs while the bytes go by (`batch::Keeper`), and the refusal keeps those rows like any other. Holding up the shard's
age instead would have been simpler, but it saves no row from pushes that are a minute apart, and it stops the expiry of idle rows.
That is left for a push whose IDs alone are more than a request may have, which is two million for one shard at the least: its first IDs are kept,
and no row ages for 12 s.

**Tests.** `test_a_push_that_is_refused_as_too_large_keeps_its_rows_alive`, `test_a_push_of_more_ids_than_a_node_can_hold_keeps_its_rows_alive`, and
`the_ids_of_a_batch_are_collected_however_its_bytes_arrive`.

**Cost.** Such a push from a token now takes room in its quota, and must arrive at 4 MiB/s like any other large one. Entry nodes pass the IDs on, which changes the protocol.

**Attacked.** The 12 s were not enough for a longer lifetime, and ended with the leader ([291](0291-a-push-whose-ids-were-not-read.md)). The first test has the pushes and limits of the one that showed the bug, and also wants an idle row to expire.
