# 5309: Backups that failed from the start raised no alert

**How it showed.** The tester of defaults let S3 fail while a supervisor restarted the schedule (O101). No alert fired in 25 minutes.

**Cause.** The command listed the bucket before it served metrics, and exited after its first round. Both alerts needed ten unbroken minutes, so each reset the other.

**Fix.** It serves metrics first, and `EmbedpsBackupMissed` goes by the last answer of 15 minutes.

**Test.** `deploy/prometheus/alerts_test.yml`, and `test_its_age_shows_while_the_storage_hangs_and_the_clock_is_behind`.
