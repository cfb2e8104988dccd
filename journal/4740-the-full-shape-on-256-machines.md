# 4740: The targets of the full shape, on 256 machines

## The questions, written before any machine was borrowed

[The one run on 1,000 machines](2551-the-largest-run.md) failed 43% of its steps. Since then [one set holds on real machines](4620-overload-on-real-machines.md).
What is left depends on many unequal machines and a network with queues, which one machine does not have.

1. **22 machines,** 12 of them servers. Do the scripts work outside their rehearsal, and what rate does a server hold among 12?
   What does a part cost when it shares its packets with others? The sizing formula says 185 µs, and loopback says 30.
2. **64 machines.** At half the floor's capacity, is the p99 wait of `interactive` within 50 ms, or 1.5 times the floor's, in three runs of three? Is it worse than that of 0.4.0?
   The tail is that of the slowest of 13 sets, so a smaller cluster would flatter it.
3. **256 machines,** 153 of them servers. Does the worst of 51 sets carry 75% of the rate among 12? Does no step fail when all workers start at once,
   when a server pauses and another is destroyed, and when a zone is cut off for two minutes? Is 85% of the capacity saved at twice the load?
   `brief` shrinks to 896 workers there, so what do 3,000 do? This is the smallest size at which the old build's slowest sets fell behind.
   It runs twice: once to find causes, and once on the build that has their fixes.
