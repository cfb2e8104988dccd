# 0651: `changes` never got a row over a slow link

**How it showed.** With 5 MB of rows, 2 Mbit/s and `timeout=2`, every call failed and blamed the nodes. With the default timeout, a round of 64 MiB needs about 18 Mbit/s.

**Cause.** Its pages had a fixed size, and a call that ran out of time threw them away.

**Fix.** After a call that has used up all its time, the client's pages are a sixteenth as large, down to a 4,096th. Each quick call doubles them ([710](0710-pages-stayed-tiny-after-an-outage.md)). The error names the link too.

**Cost.** Up to three calls still fail first, and a new client begins at full size. After an outage, a few batches say `more` sooner.

**Test.** `test_changes_gets_on_over_a_slow_link`.

**Attacked.** By reading. Pages could stay tiny for good: see [710](0710-pages-stayed-tiny-after-an-outage.md).
