# 3890: The planted bugs after the round of fixes

The planted bugs had not been run during the round. A fix can blunt an old test: if a new rule decides its case first, the test passes without the rule that it was written for.

## Result

| run | bugs | run | caught | survived | caught falsely | not run |
|---|---|---|---|---|---|---|
| at 09833fd6, with two refitted | 316 | 316 | 313 | 2 | 1 | 0 |
| at 6c89af9f, with all the changes below | 317 | 307 | 307 | 0 | none known | 10 |

The ten need builds of their own, and were caught in the first run: `no-margin-for-clocks`, `removed-replicas-return`, `claim-fits-any-shard`, `restored-table-staged-again`,
`state-saved-apart`, `packs-too-wide`, `trusts-any-screening`, `comment-is-secret`, `staged-table-shows` and `fused-multiply-add`.

The simulator found each of its bugs within the first 200 seeds. The last was `late-take-wins`, at seed 196 of the 1,000 that CI runs in its mode.

## The two that survived

Another rule now covers each test's case, but not every case of the old rule. So both rules stay, and each has a test again.

- **`recover-keeps-later-term`.** A later term now contains another log only if it may hold as many pushes (`most_pushes`), which decided the test's case of 5 pushes and 10 unapplied entries against 25.
  With 30 unapplied entries, only the rule about halts keeps the 25. `after_a_halt_the_branch_with_the_most_pushes_is_kept_and_not_the_later_term` now has both cases.
- **`more-pushes-overrule-the-map`.** Since 09dff8a9 a new voter is an update in shards too. So the story's former members lack the present ones' last update, and do not dismiss them. That is from reading, not from a trace.
  The check of the map still guards the replica that receives a dismissal. The unit test `more_pushes_make_a_replica_give_way_only_to_members_that_its_map_lists` holds it to that, and the story stays.

## The false catch

In the first run, the 267 checks that are tests of the shared build also ran without their bugs, as did the seeds that had failed in it. One failed all the same, in the expected words: that of `any-table-fits`.
It was the flaw of [3910](../bugs/3910-a-test-took-a-decline-for-a-verdict.md). With that fixed, the test passes without the bug, and with it counts 7 tables for 4. `make planted` has no such control.

## Refitted and added

- `two-voters-short` and `recovered-rate-goes-back`: their rules had moved.
- `cut-misses-deletions` and `cut-misses-pushes`: after the packing of large deletions their text still fitted, but no longer compiled. So a check of the text alone is not enough.
- `cut-misses-packed-deletions` is new, since those deletions take another path to a cut.

## How they were run

On a machine with a load of over 200, a build for one bug took from 20 s to 9 minutes, which 316 times over was too long. So 290 bugs in Rust shared one build: each changed function
began with its planted form, behind an environment variable that named one bug. The 16 in Python needed no build. That script was not kept, since it finds functions by their indentation,
and cannot change a constant, a struct or a function that returns `impl Trait`. The other ten, and the two survivors with their new tests, went through the usual command.

That command now builds the checked profile, so that a bug meets the same assertions as in `make test`.
