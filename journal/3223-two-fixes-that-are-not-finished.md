# 3223: Two fixes that are not finished

Both change formats, and neither passes all tests yet. Each patch names the commit that it applies to. Delete it when its fix is in.

## A replica's files, and writers' positions

That fix is in: see [3136](3136-the-seal-of-a-checkpoint.md).

## Level 1 is not what 0.3.0 speaks

The tester of upgrades found that level 1 was frozen at a commit that was never released. Nodes of the real 0.3.0, b4c82adb, cannot parse this release's messages or checkpoints,
and `status` then advises `recover`. Its workers can pull and push, but cannot call `snapshot`, `changes` or `stats`. An upgrade with a full stop works.

[The patch](3223-level-1.patch) gives level 1 the layouts of b4c82adb, whose own code wrote its golden files, and moves splits and stepwise shrinking to level 2.
With it, 21 of the tester's 22 cases passed. The last cannot: a running worker of 0.3.0 keeps its first map's ranges, and must be restarted after a split. Seven Rust tests fail:

- After a table gains a lifetime, one log gives another digest and checkpoint than in b4c82adb. Mixed replicas could differ, and the cause is unknown.
- The golden messages need `query` and `page` of `Changes` renamed to the plural, and level 2 frozen again.
- The hostile `wire` test and two of the codec seem to expect level 2's fields.
- Seed 39 of the hostile `splits` overflows in `trust/tails.rs`, and seed 8 of the simulator's replay test fails. Neither was studied.
