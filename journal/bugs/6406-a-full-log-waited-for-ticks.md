# 6406: A full log was freed at one checkpoint a tick

**Found by** the simulator, with `--splits --seed 120`, after other changes had given that seed other faults. It was the only such failure in 2,000 seeds. Seeds 579 and 1724 failed in other ways, which we have not traced.

**How it showed.** The largest node had eight replicas and a small log, and never became fresh in all of them.

**Cause.** Large checkpoints run one after another, and the next began only at a tick. Once the node was behind, it filled its log in one tick, with entries of four shards. It then took no entry for the four ticks of their checkpoints, each of which lasted a millisecond or two.
That was no more than the workers pushed, so it never gained. We first guessed that the other checkpoints were not due yet, but lifting that condition changed nothing.

**Fix.** While the log is full, the next checkpoint begins when the last one ends.

**Test.** That seed, which `make test` runs. Any later change may give it other faults, so this fix has no lasting test.
