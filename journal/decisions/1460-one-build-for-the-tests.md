# 1460: One build for the tests, and stages side by side

**Problem.** `make test` ran its four stages in turn, and a cold run took 1,295 s on 32 cores and 21 GB of disk. It compiled a debug build with symbols for the Rust tests,
a release build with LTO for the rest, a wheel, and clippy's check.

**Where the time went** (656121a, on a busy machine). The Python tests took 7,740 s in sum, but only 3,150 s of CPU: most wait for elections and grace periods.
The 13,000 seeds took about 3,400 s of CPU, and the release build 2,100.

| change | effect |
|---|---|
| One profile, `checked`: optimized, with overflow checks, without symbols or LTO | It replaces two builds, and takes 1.2 GB with all test programs. The simulator and the Python tests now catch overflows too. |
| The stages run at once, and the simulator with `nice` | Its CPU fills the Python tests' waits. |
| Three Python tests for four cores, in place of one for three | The waits overlap. |
| No incremental caches for clippy and the wheel, and no bytecode at install | The wheel's folder alone had 1.6 GB. |
| The fit of the planted bugs is no test any more | Code can move. The first refactoring left 109 of the 292 unfit, and `make planted` names those. |

No test and no seed was dropped for this, but the type checker no longer reads the tests.

**Not taken.**
- PyTorch without CUDA would save 4 GB. The Python index has no such build for Linux, and a second package manager is too much to ask of a contributor.
- Overflow checks in the release profile would leave one build for everything, but would cost users speed.
- The wheel is still compiled apart, unoptimized. Its test is about linking against an old glibc, which no other build shows.

**The cost.** CI no longer runs the very program that `make build` makes; `make demo` and `make promises` do. And a fuller machine shows more races.
At two to eight runnable threads for each core, the first two runs failed five times. Two were races in the product: a refused push that raised in place of `TableRestored`,
and a table that `recover` had brought back but a shard still took for dropped. One test did not pass the package's path on. Two depended on the machine's speed.
One of those, `test_a_read_token_does_not_stop_training_with_pulls_of_rows`, compares two rates, and is unchanged.
