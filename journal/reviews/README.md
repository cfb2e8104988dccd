# Reviews

Each entry records a check of finished work: what was read or attacked, what was found, and what became of it.

## Checks of the promises and of releases

- [0117: Closing the second round](0117-closing-the-second-round.md)
- [0230: Checking the promises with the faults behind the known bugs](0230-checking-the-promises-again.md)
- [0370: The checks of the first fixes, and what the fixes cost](0370-checks-and-costs.md)
- [0620: The checks of the second round of fixes](0620-the-second-checks.md)
- [0850: An upgrade from a real 0.2.0](0850-an-upgrade-from-a-real-0.2.0.md)
- [1220: The last checks, and what all the fixes cost](1220-the-last-checks.md)
- [1500: The check of release 0.3.0](1500-the-check-of-release-0-3.md)
- [1950: The promises, checked after eviction, zones, levels and the new client](1950-promises-after-the-new-mechanisms.md)
- [2350: Judging the promises across splits](2350-promises-across-splits.md)
- [2420: An upgrade between two real releases](2420-an-upgrade-between-two-releases.md)
- [2421: The promises with many mechanisms at once](2421-promises-with-mechanisms-mixed.md)
- [2422: The promise check of 0.4.0](2422-the-promise-check-of-0.4.0.md)
- [3917: The checks before 0.4.0](3917-the-checks-before-0.4.0.md)
- [4895: The promises after the changes for crowds, stripes and upgrades](4895-promises-after-the-last-changes.md)
- [4970: The promise check of 0.5.0](4970-the-promise-check-of-0.5.0.md)

## Seeds of the simulator

- [0112: What 200,000 seeds found](0112-what-200000-seeds-found.md)
- [0113: Two of 32,000 seeds with writers](0113-two-seeds-of-the-writers.md)
- [1412: The seeds that failed beside lasting faults](1412-the-failing-seeds.md)
- [2061: Splits in the simulator](2061-splits-in-the-simulator.md)
- [2440: New seeds for release 0.4.0](2440-new-seeds-for-0-4.md)
- [2441: Stories on other seeds](2441-stories-on-other-seeds.md)
- [4022: Seven failing seeds](4022-seven-failing-seeds.md)
- [4572: The simulator's checks of `recover` are strict again](4572-stricter-checks-of-recover.md)
- [4651: What the reshuffled seeds found](4651-what-new-seeds-found.md)

## Checks of the tests

- [0079: Tests that were eased](0079-tests-that-were-eased.md)
- [0115: A planted bug for each new rule, and attacks that reach the new requests](0115-a-planted-bug-for-each-rule.md)
- [1090: All planted bugs are run, and six were missed](1090-all-planted-bugs-are-run.md)
- [1196: Three stories had been eased by the fixes that made them pass](1196-three-stories-had-been-eased.md)
- [2470: The planted bugs after the replica was rebuilt](2470-planted-bugs-after-the-rebuild.md)
- [3548: Leads, and tests that got weaker](3548-leads-and-weaker-tests.md)
- [3890: The planted bugs after the round of fixes](3890-planted-bugs-after-the-round-of-fixes.md)
- [4621: Three failures that were the checks' own](4621-three-failures-of-checks.md)

## Second readings and attempts to break a feature

- [0008: Every bug found, and what found it](0008-bugs-found.md)
- [0090: What a second reader found in snapshots, restores, writers and following](0090-review-of-a-models-life.md)
- [0927: The whole change to the core since 0.2.0, read by somebody new](0927-the-whole-core-read-anew.md)
- [1071: The rest of the change since 0.2.0, read by somebody new](1071-the-rest-of-the-rust-read-anew.md)
- [1104: The whole change to the Python side since 0.2.0, read by somebody new](1104-the-python-side-read-anew.md)
- [1510: Training loops as people write them, against plain PyTorch](1510-loops-against-plain-pytorch.md)
- [1521: What a review of the commands found](1521-what-a-review-of-the-commands-found.md)
- [1540: What a new reader stumbled over](1540-a-new-reader.md)
- [1870: What teams could do to each other](1870-what-teams-could-do-to-each-other.md)
- [1910: Placement under review](1910-placement-under-review.md)
- [1930: Checking the rebuilt step](1930-checking-the-rebuilt-step.md)
- [2321: A second look at cuts of single stripes, and at the golden bytes](2321-a-second-look-at-cuts-and-golden-bytes.md)
- [2330: What a second look at snapshots found](2330-breaking-snapshots.md)
- [2471: Attacks that reach splits, loads from snapshots and upgrades](2471-attacks-on-splits-and-upgrades.md)
- [3860: What came of the leads](3860-what-came-of-the-leads.md)
- [4410: A second tester of the PyTorch layer and of exits](4410-silent-differences-and-racing-exits.md)
- [4430: Where the five rules meet splits and the upgrade](4430-where-the-rules-meet.md)
- [4450: A second reading of the changed tests, two decisions and the docs](4450-a-second-reading.md)
- [4581: A second reading of the last PyTorch refusals](4581-a-second-reading-of-the-pytorch-refusals.md)
- [4640: Breaking the tree, the grants and the upgrade](4640-breaking-the-tree-the-grants-and-the-upgrade.md)
- [4670: A second reading of the line of pulls, the grants and the tree](4670-a-second-reading-of-the-line-the-grants-and-the-tree.md)
- [4880: Trying to break incremental snapshots and `Checkpoints`](4880-breaking-backups-and-checkpoints.md)
- [4890: A second reading of the round's changes](4890-a-second-reading-of-the-round.md)
- [5025: Splits, upgrades and backups under stress, on 0.4.0](5025-splits-and-upgrades-under-stress.md)
- [5026: A trial of 0.4.0 in the role of a demanding user](5026-a-trial-as-a-user.md)
- [5027: A design review of 0.4.0](5027-a-design-review-of-0.4.0.md)
- [5028: The losses around `recover` in 0.4.0, and five rules against them](5028-the-losses-around-recover.md)
- [5050: A newcomer's trial of 0.5.0](5050-a-newcomers-trial-of-0.5.0.md)
- [5060: Trying to break the last changes of 0.5.0](5060-breaking-the-last-changes.md)
- [6403: A second reading of the changed tests](6403-changed-tests.md)

## Other systems

- [5029: How other systems handle overload and slow machines](5029-how-other-systems-handle-overload.md)
