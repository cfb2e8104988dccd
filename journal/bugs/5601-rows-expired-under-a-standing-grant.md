# 5601: Rows expired while a push arrived under a standing grant (L123)

**Found by** the tester of histories.

**How it showed.** A worker that had pushed before sent 4 MB over 1 Mbit/s to rows with a lifetime of 16 s. The push was acknowledged, and all rows had lost their earlier value.

**Cause.** Such a worker sends without an offer, so the leader awaited nothing. The parts that wait behind another on one connection were as unknown.

**Fix.** [5600](../decisions/5600-an-upload-belongs-to-its-connection.md).

**Tests.** `tests/tables/test_expiry_of_arriving_pushes.py`: under a standing grant with one and with eight shards. The case with an entry node guards the same rule, but passed before the fix too.
