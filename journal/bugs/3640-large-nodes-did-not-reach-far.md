# 3640: Nodes with eight threads saved nothing over long round trips

**Found by** the tester of the core. Over round trips of 700 ms, nodes with eight threads saved no push for a minute, while nodes with seven did.

**Cause.** A large node spreads its entries over four connections. It opened them one after the other, and the other node hung up unless all had come within 5 s.

**Fix.** The three further connections are opened together. The other node waits for them for longer than the caller's own timeouts allow, so four connections reach as far as one.

**Cost.** The first connection of a caller that has died is kept for 15 s instead of 5.

**Test.** `test_distant_large_nodes.py`.
