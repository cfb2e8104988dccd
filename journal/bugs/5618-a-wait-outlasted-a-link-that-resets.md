# 5618: A default wait went on for a push that never arrived

**Found by** the tester of the fixes to the core.

**How it showed.** A link reset every connection on which a large message came, while another worker trained. Ten of twelve calls of `flush` still waited after 85 s.

**Cause.** The offer and the barrier behind it are small, and passed. The client compared the barriers of different attempts, and took the other worker's pushes for progress in a line that its own push was never in.

**Fix.** An attempt that loses its way, or is declined for any reason but a busy leader, forgets the last barrier's index.

I first forgot it at every new attempt. That ended waits in a long line, where a few clients send their pushes again.

**Test.** `barriers_behind_the_offers_of_attempts_that_fail_are_no_progress`.
