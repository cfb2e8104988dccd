# 3361: `stats(timeout=inf)` panicked

**Found** by the reviewer and by the tester of clients.

**Cause.** The binding made infinity the largest `Duration`, which overflows an `Instant`. Snapshots capped their own timeouts, and nothing else did.

**Fix.** The binding caps every timeout, in the one place that converts them. **Test:** `test_a_timeout_may_be_endless`.
