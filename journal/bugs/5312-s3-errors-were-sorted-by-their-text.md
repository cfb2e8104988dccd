# 5312: One transient error of S3 failed a snapshot

**How it showed.** The tester of other programs' specifications sent one `ThrottlingException`, one `BadDigest`, or `ServiceUnavailable` for one key of a deletion (O106).

**Cause.** We searched the library's messages for nine strings. That also retried any error of a path with `SlowDown` in its name.

**Fix.** The transport sees the status and S3's code, and has the codes that botocore retries. It returns those failures as the library's type for broken connections, and only that type is retried.

**Test.** `tests/backups/test_s3_errors.py`.
