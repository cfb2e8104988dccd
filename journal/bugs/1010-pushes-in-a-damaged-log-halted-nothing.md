# 1010: Pushes in a former member's damaged log halted nothing

**How it showed.** Former members saved pushes, and then could not load them: the log was set aside, or its checkpoint was damaged or unreadable. The present members served on without those pushes, and a copy could erase what was left ([887](0887-pushes-that-nobody-can-check.md)).

**Cause.** Only a running replica or a checkpoint's head was asked about. Entries that could still be read counted for nothing.

**Fix.** Any update in a log proves its leader's first entry committed ([721](0721-a-push-that-no-former-member-knows-of.md)). Such an entry is the log's *trace*. A replica that is given up leaves one. The store reads them from the sound
stretches of logs that were set aside, at every start, and each stretch by itself (`store/log/traces.rs`). The node asks the members about a trace [as about a checkpoint](0940-a-copy-replaced-a-former-members-checkpoint.md), and they halt if they lack it.
Until they dismiss it, no copy takes the place of that replica's record or checkpoint. It asks only if most of the replica's voters are no members any more, so other repairs are as they were.

**Cost.** No format or message changes. A start reads the headers in `damaged-*` until that is deleted. Such a repair waits for one more invitation. If the members have forgotten the reign, it waits until the folder is emptied, and `status` says so.

**What is left.** A stretch that begins within a reign proves nothing unless its commit index reaches its beginning, since a deposed leader's looks the same. Nor does the log of a replica that retires. See 887.

**Test.** `former_members_that_cannot_read_their_pushes_halt_the_shard`, unchanged, the stories in `traces.rs`, the store's tests of that name, and the planted bugs `damaged-log-proves-nothing` and `copy-replaces-unjudged-log`.
A log that random runs damage now leaves its traces, so that a false halt would show there.

**Attacked.** With real processes. A node returned after two voters were replaced under load, with flipped bits, a spoiled first block or spoiled checkpoints, and was needed: it was repaired, and nothing halted.
Nor did a damaged log of 0.2.0, `damaged-*` of another cluster, rubbish there, or an empty file of 256 GiB halt anything or stop a start. Former members with damaged logs or checkpoints halted the shard if they had pushes, and not otherwise.
The memory that a start takes for a large damaged log was not measured. By reading, it is that of replaying it.
