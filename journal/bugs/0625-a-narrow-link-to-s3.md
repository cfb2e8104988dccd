# 0625: A snapshot to S3 failed on a link of 100 Mbit/s

**How it showed.** A `PUT` timed out after 30 s, while its bytes were moving.

**Cause.** That is the library's limit for a whole request.

**Fix.** A file of over 256 KiB has two hours, unless `AWS_TIMEOUT` is set. The library does not show an upload's progress, so a small request every 15 s shows that S3 still answers. The upload ends if that fails.

**Cost.** If S3 hangs, such an upload fails after the library's retries of that request, in about three minutes, and no longer in 30 s. One connection that alone carries nothing holds it for two hours.

**Test.** `test_a_snapshot_gets_over_a_narrow_link_to_s3`. Its control, which set `AWS_TIMEOUT`, is gone, since it took as long and now shows nothing more.

**Attacked.** Run with an S3 that hangs during an upload, which failed after 181 s, and with a restore over a narrow link: [667](0667-a-narrow-link-from-s3.md).
