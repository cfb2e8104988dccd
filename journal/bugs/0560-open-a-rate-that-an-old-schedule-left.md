# 0560: Open at first: a rate that a schedule of 0.2.0 left in a table stays there

**How it shows.** 0.2.0's schedule had set a table's rate to a hundredth. In an upgraded cluster, or after `client.restore`, the resumed schedule's factor comes on top, and the rows move 100 times too little. After `load` the same happens if the first factor is exactly 1, as at a warm restart. That case now warns.

**The two histories.** A user called `set_lr(x)`, or 0.2.0's schedule made that very call ([420](0420-a-schedule-in-an-old-checkpoint.md)). Catalog and snapshot are the same, and one wants `x` kept while the other wants it undone. So no rate is right for both.

**Not tried.** The catalog could mark each rate that 0.2.0 had changed, and attached steps could raise until a new `set_lr`. That takes a new field in the map and in snapshots.

**Test.** `test_a_rate_that_an_old_schedule_left_is_not_taken_for_the_users`, expected to fail.

**Since.** [755](0755-a-rate-that-0-2-0-has-changed.md) and [876](0876-a-shard-refuses-a-factor-on-an-old-rate.md) mend it in that way.
