# 0083: The offers of dead workers, and the checks of this design

> **Superseded** by [0094](0094-overload-is-not-slowness.md), which handles the offers of dead and frozen workers alike.

**A fresh reader of the source found a way to stop training.** A leader [grants room](0060-grants.md) to each offer in turn, and keeps it for half a second. Nothing told it that a client's
connection had closed. After 100 workers that waited at an overloaded shard were killed, a survivor's next large push took 50 s. Since `58c3586` the leader skips the offers of closed
connections, and that push takes 0.3 s.

Workers that are frozen keep their connections, and still hold the push up, for 24 s in our trial. Offers that came through a relay are not covered either.
The general cure would be to answer all waiting offers with `Busy` once several grants in a row have lapsed, so that only the living offer again. It was not built, since it may cost fairness on slow links.

**An independent check,** given only the docs and the program of `54ed633`, recorded 340,000 pushes and 243,000 pulls through 604 faults, and found no broken promise. Its 141 scenarios of
rollbacks, stops and sizes passed but for two, which are the documented case of former members that return together and whose `--join` names no present node: new readers got old rows
for up to 1.4 s. In one of seven runs, such a return also halted a sound shard until `recover`. Nothing was lost, but that halt is needless, and is not mended.

**The check was repeated on `db9ec99`,** after the last fix. The load test passed, with 189,000 pushes and 344 faults. Of the 141 scenarios, the same two failed, and one more, which had passed in all three earlier runs.
Three nodes with four shards were stopped for 0.5 s, two seconds after they had started, and the one idle client's next push got no answer in 60 s. That was before the scenario's rollback, and the nodes logged nothing.
**It is not explained.** 6,400 such pauses on loopback did not repeat it. A first try seemed to, but its nodes had most likely been ended along with their shell.

One test was wrong. `test_a_table_that_the_catalog_has_forgotten_is_not_mistaken_for_a_new_one` failed when its idle reader halted the catalog sooner than it expected, which a client may do.
The reader now sleeps until the new table is there, and must still be refused.
