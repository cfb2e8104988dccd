# 0154: `embedps up` erased the marks

**How it showed.** In memory mode: kill a node, press Ctrl-C, and run the same `up --data`. All shards refused until `recover`.

**Cause.** A local cluster removed its nodes' marks when it ended, whether or not their folders stayed. So the next start looked like a reboot, after which a replica needs
the word of every other voter.

**Fix.** `up --data` leaves the marks, as `serve` does.

**Test.** `test_up_comes_back_after_one_node_was_killed`.

**Cost.** One small file for each node stays in `/dev/shm` until the machine reboots.
