# 0482: One node was stuck, a second rebooted, and their shards refused

**How it showed.** A leader had synced entries that it could not pass on, because its lane for entries was cut or its disk then hung. A follower rebooted, and the two sound replicas elected nobody.

**Cause.** The stuck replica's log became the rebooted one's floor. That is right, since those entries may have been committed with its earlier life. But only a leader passed entries on.

**Fix.** A replica whose log stands still below its floor for four election timeouts fetches the entries from a witness, on the lane for copies (`group/tails.rs`, which has the argument). It can then be elected itself. The floor is as it was.

**Cost.** Two more messages in the protocol.

**What stays open.** If nothing large leaves the stuck node, on either lane, its entries cannot be had. Going on without them would be wrong in a history that looks the same: the follower synced them, committed them early and showed them in a pull, and then its disk was put back.
The same goes for entries that only a hung disk holds, and no memory. And a replica that is behind the start of every witness's log still needs a leader to send it into a copy.

**Test.** `two_replicas_serve_though_one_has_rebooted_since_the_leaders_entries_got_stuck`, three stories in `given_up.rs`, and the planted bug `tail-replaces-confirmed`. `--lasting` now reboots a node beside a slow node, a bad disk or a cut lane for entries.
`two_replicas_serve_though_one_has_rebooted_since_nothing_large_leaves_the_leader` is expected to fail.

**Attacked.** `--removals` cuts the lane for entries and reboots replicas, among three and five, with old disks, stale marks and changes of members. About 1,800 tails in 2,000 seeds gave no wrong answer.
Of what stayed open, all but a disk that hangs while its node loads is mended in [582](0582-behind-every-witness.md).

**Since.** What stayed open is mended in part in [802](0802-a-tail-in-fragments.md), and in [803](0803-a-tail-from-a-node-that-loads.md).
