# 3365: An idle worker rounded values for a table's former wire

**Found** by the tester of clients. Five seconds after a table had become float32, a push was still rounded to int8. So was a pull.

**Cause.** A client hears of a newer map only through responses, and an idle one gets none.

**Fix.** A client that has heard nothing for a second asks for the map before it rounds anything. It asks the catalog, and after 100 ms a shard too.

**Not chosen.** Sending float32 after each pause would make a table's values depend on timing. Asking every second would cost traffic from idle crowds, and miss a process that was itself paused.

**Cost.** One round trip after a pause, for tables with a 16-bit or 8-bit wire. If neither the catalog nor that shard answers, the call waits up to 2 s and then uses the wire that it knows.

**Test:** `test_a_worker_that_has_paused_rounds_nothing_for_a_former_wire`.
