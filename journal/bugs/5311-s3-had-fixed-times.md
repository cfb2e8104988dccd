# 5311: Requests to S3 ended after a fixed time

**How it showed.** The tester of backups left one upload unanswered, and the snapshot waited far beyond its timeout (H124). The tester of other programs' specifications made a copy take 35 s while it sent blanks, and no snapshot succeeded (H125).

**Cause.** Large uploads had two hours, and all other requests 30 s, whether or not bytes moved.

**Fix.** One transport carries all requests, and ends one that has moved no byte for 60 s. The library's `read_timeout` would not do, since it runs during an upload. So we build the HTTP client ourselves, and feed it the body in pieces. A dead connection now takes 60 s to notice instead of 30.

**Test.** `test_a_request_ends_when_it_is_idle_and_not_while_it_moves`, and `tests/backups/test_slow_storage.py`.
