# 0360: Every `recover` retires the old replicas first

**How it showed.** Two of three replicas were unreadable, and the chosen node fell silent as it began the new history. The two came back and saved pushes, which its return would undo ([331](../bugs/0331-unreadable-beside-an-unknown-recover.md)).

**Cause.** Only a forced order had anybody retire ([280](../bugs/0280-a-forced-history-that-nobody-heard-of.md)), and only replicas that were open.

**Fix.** If nobody objects to a plain order, its roll call has a second round. Each node that could still help to save a push retires, and syncs that. For a replica that is given up, the node marks its record
as retiring, and keeps the entries (`replica/group/given_up.rs`). Open replicas retire too, since an unreadable one may have come back a moment ago. One that has begun to serve objects instead.
A minority that has not synced after 2 s is passed over, so one full disk does not stop a plain `recover`. Forced orders mark records too. No message or stored form has changed.

On a full disk that write at first kept the store from clearing the log for room ([292](../bugs/0292-a-kept-log-filled-the-disk-for-good.md)), and that bug's test failed. The clearing may now overtake it.

**Tests.** `unreadable_replicas_save_nothing_beside_a_new_history_that_nobody_has_heard_of` keeps its faults and checks, and now ends with a second `recover` that must lose nothing. Its node crashes before the new record is synced,
so only checkpoints are left. In `unreadable_replicas_stay_retired_over_a_restart_until_the_new_history_returns` it crashes later, and the shard heals by itself. `no_history_begins_until_unreadable_replicas_have_synced_that_they_retire` has full disks.
The planted bug is `unreadable-does-not-retire`. The story of [330](../bugs/0330-an-unreadable-replica-missed-the-map.md) no longer needs the map, so its planted bug has `unreadable_replicas_that_missed_the_roll_call_learn_from_the_map`.

**Cost.** A plain order takes one more round and a sync. If it is broken off then, the shard needs another `recover`, even if the disks read again. It is refused if a majority cannot sync, and a forced one if any voter cannot.

**What it does not cover.** A node that is silent throughout the roll call is taken for dead, as before, and learns of the new history only from a map or a replica. Since [1132](../bugs/1132-a-majority-that-only-the-operator-reached.md) that holds for a majority only if the plan gives some of it up.
The second bug of [353](../bugs/0353-two-open-bugs-of-an-unread-log.md) stays open, and no fix was tried: the store has one place for a shard's log and one for its checkpoint, and the cure needs two.

**Attacked.** A second reader broke orders off in each round, with a chosen node that lagged, and let the disks return at many moments around an order. No push was lost, and another `recover` always helped.
A refusal could stop the shard ([375](../bugs/0375-a-refused-recover-had-stopped-the-shard.md)). The overtaking on a full disk was only read: a crash can leave a retiring record without entries, which neither votes nor serves.
