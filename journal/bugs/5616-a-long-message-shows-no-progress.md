# 5616: Open: one message that takes over 30 s fails a call without a timeout

**Found by** the tester of the fixes to the core.

**How it showed.** Over a link of 100 kB/s, a pull or a push of 4 MB raised after 30 s, and `close` gave the push up. Release 0.5.0 does the same.

**Cause.** [The rule for waiting](../decisions/5510-one-rule-for-waiting.md) counts only whole answers as progress, and its question lies behind the message.

**Not fixed.** The bytes of a frame that is on its way in or out should count too, above 4 KiB/s. The client's core does not hear of those yet.

**Test.** `tests/known_issues/test_long_messages.py`, which is expected to fail.
