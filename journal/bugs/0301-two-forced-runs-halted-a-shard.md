# 0301: Two forced runs of `recover` halted a sound shard

**How it showed.** In the promise check's `recover-doubled-forced`, both runs exited with 1, a shard halted, and pushes were refused until a third run.

**Cause.** Under load each plan takes the replica that is ahead just then. Two nodes each began a history, and neither knew of the other's. Or each run won some of the groups, and failed on the rest.

**Fix.** The nodes let one order go first for each group ([284](0284-two-forced-runs-halted-a-shard.md)). So that one run wins them all, runs also take turns (`admin/turns.rs`). After the operator's yes, a run takes the turn of each node that has something of its groups, and holds them from its last look until its orders are carried out.
The other run then finds its plan out of date, and changes nothing. A turn is kept in the node's memory, and ends 3 s after its last renewal. Nodes that do not answer are passed over, so two runs that reach
no node in common can still make two histories, as can one that is paused for longer than that. Those halt as before, and lose nothing.

**Test.** `test_two_forced_runs_at_once_halt_nothing`.

**Cost.** A new request, which changes the protocol. A run that follows a killed one waits for up to 3 s. One that has waited 6 s for a living one gives up.

**Attacked.** A second reader found that neither rule makes the other needless. The order's ID still decides for one group when a turn has run out, and only turns keep two runs from sharing the groups out.
