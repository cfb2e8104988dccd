# 0498: The client hung up on a push that drained slowly through a proxy

**How it showed.** A push of 2.4 MiB at 150 KB/s needs 17 s. It was not acknowledged in 50 s.

**Cause.** The client took an empty outbox for nothing on its way, though megabytes lay in the kernel and the proxy, with its probe behind them. It hung up after 10 s, and sent all again.

**Fix.** Only the node can tell, so it sends pulses from a request's first bytes until its inbox has taken it. A doubling patience would have thrown the first tries away.

**Cost.** A change of the protocol. A connection that gets stuck towards the node alone in the middle of a request, behind a proxy that does not pass on the node's hanging up, takes up to 22 s to replace.

**Test.** `test_a_push_that_drains_slowly_through_a_proxy_is_acknowledged`.

**Attacked.** 9 MiB at 150 KB/s got through without a second try. At 30 KB/s nothing did: see [676](0676-a-proxy-that-stayed-full.md). The change to `tests/raw.py` skips only pulses, and eases nothing.
