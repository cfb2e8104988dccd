# 0116: The third series, and no thousand

**The question.** [The second series](0107-on-64-and-256-machines-again.md) predates the rule that finds a slowed server, and its faults skipped 204 steps on 64 machines. [These runs](../../benchmarks/results/fleet/README.md#the-third-series) are of cd09fa9.

- **The slowed server no longer shows:** the longest wait beside it was 50 ms, and 47 before any fault.
- **Half the floor's capacity now has short waits,** 33 to 34 ms in three runs of three. Do not credit the code for all of that: these machines were faster, and the floor's capacity was 40 workers, where it had been 24.
- **Acknowledgements are what misses now.** The busiest server's machine was 76 to 81% busy, and the median's under half. Leaders lost their shards for being slow, with delays of 100 to 250 ms. We suppose that the slowest replica sets make the tail, as in 107.
  Shares by speed are still the thing to try.
- **Not explained:** 3 skipped steps half a minute after the cluster had healed, and a p99 wait of 60 ms in the next run, with fewer workers. A machine that had become slower would do both.

**Larger.** 1,000 machines were asked for, with the script that had run on 256, and could not be started. So 256 machines, with 159 nodes and up to 512 shards, remain the most that has run, and not with the last code.
