# 0541: Parts of two steps with the same metadata cannot be told from one snapshot

This checks the argument of [323](0323-four-cases-that-stay-open.md), which looked only at the folder. The bug stays open.

**Two histories.** In both, part 0 is written, a push is saved, and part 1 is written with the same metadata.

1. Part 1 belongs to a second attempt, whose part 0 is yet to run. `test_a_retry_that_is_noticed_late_does_not_mix_two_steps` wants no restore to give rows of both steps.
2. It is one snapshot under training, with a late rank. `test_positions_that_differ_fit_only_their_own_cluster` makes it on purpose, and restores it.

Until part 1 has succeeded, the calls are the same. So the folder, the cluster and the clients all know the same, and must do the same.

**Each way out breaks a promise.**

- *Refuse part 1 if its shards have had a push since part 0 was cut.* Then no snapshot in several parts succeeds under training.
- *Let part 0 cut all shards, and part 1 read that cut.* Part 1 then lacks a push that was acknowledged before its call, and in history 1 it reports a step as saved that is not.
- *Let the second run of part 0 spoil the folder.* That comes after part 1 has finished the snapshot. A job that restarts and repeats a call would destroy a good one, and in history 1 that run may never come.

Only the caller knows which history it is in, and the metadata are how it says so. `embedps.torch.save` does that by itself, with a random name that all its ranks share.

**Attacked.** By reading only. The argument holds, but 540 had opened one more way into this bug, which [700](0700-a-second-attempt-finished-a-dead-part.md) closes.

**Attacked again.** By reading only, for a witness besides the metadata. The part's client is none: a rank that missed the first attempt has made the calls of a late one. Nor is a count of pushes or a time between the cuts, since history 2 has any of those too.
Named writers' positions may differ in history 2 by design, and a job need have none. A name that part 0 draws cannot reach part 1 but through the folder, where both histories find the same. The bug stays open.
