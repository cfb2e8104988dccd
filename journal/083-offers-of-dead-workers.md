# 083: The offers of dead workers, and the checks of this design

**A fresh reader of the source found a way to stop training.** A leader [grants room](060-grants.md) to each offer in turn, and keeps it for half a second. Nothing told it that a client's
connection had closed. After 100 workers that waited at an overloaded shard were killed, a survivor's next large push took 50 s. Since `58c3586` the leader skips the offers of closed
connections, and that push takes 0.3 s.

Workers that are frozen keep their connections, and still hold the push up, for 24 s in our trial. Offers that came through a relay are not covered either.
The general cure would be to answer all waiting offers with `Busy` once several grants in a row have lapsed, so that only the living offer again. It was not built, since it may cost fairness on slow links.

**An independent check,** given only the docs and the program of `54ed633`, recorded 340,000 pushes and 243,000 pulls through 604 faults, and found no broken promise. Its 141 scenarios of
rollbacks, stops and sizes passed but for two, which are the documented case of former members that return together and whose `--join` names no present node: new readers got old rows
for up to 1.4 s. In one of seven runs, such a return also halted a sound shard until `recover`. Nothing was lost, but that halt is needless, and is not mended.
