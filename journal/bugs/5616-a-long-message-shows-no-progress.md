# 5616: One message that took over 30 s failed a call without a timeout

**Found by** the tester of the fixes to the core.

**How it showed.** Over a link of 100 kB/s, a pull or a push of 4 MB raised after 30 s, and `close` gave the push up. Release 0.5.0 does the same.

**Cause.** [The rule for waiting](../decisions/5510-one-rule-for-waiting.md) counted only whole answers as progress, and its question lies behind the message.

**Fix.** Every two seconds a connection tells the core whether bytes have arrived, or have been confirmed, at 4 KiB/s or more. Counting that for every call at the node would let other traffic keep a dead shard's calls waiting for ever, so each case has an end:

| bytes that | count for | until |
|---|---|---|
| arrive | the pull whose answer is under way, and later ones | that answer is whole, or the part has lost four copies |
| leave | a push that the node has yet to read, and later pulls | a probe behind it is answered, and in three attempts at most |
| leave | a pull's own keys | they would have crossed at 4 KiB/s |

**Tests.** `tests/overload/test_long_messages.py`, and two of the client's tests in `progress.rs`.

**Cost.** One system call for each connection in two seconds. A proxy that confirms a whole message at once and then takes over 30 s to pass it on still fails the call, since the client sees no bytes move.
