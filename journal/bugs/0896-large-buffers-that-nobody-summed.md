# 0896: Large buffers that nobody summed took a small node past its limit

**How it showed.** Nearly full nodes of 64 MiB reached 64 to 70 under parts of 4 MB, while others were paused ([818](0818-attacks-on-memory-and-disk.md)).

**Cause.** A build that listed the large blocks at each peak found three or four parts from sockets, and two or three that the log's reader had made, beside 37 MiB at rest.
A queue turns a message down only once it has been read, and all connections read at once. An entry from the disk was in memory twice, and the reader's buffer was rounded up to 8 MiB.
The log's writer could keep 20 MiB for good, whatever the limit.

| with | peak of each run, in MiB |
|---|---|
| nothing | 64, 65, 69, 70 |
| a gate for sockets alone, at 60 MiB | 64, 65, 66 |
| small buffers in the store alone | 63, 65, 65 |
| both, with the gate at 52 MiB, and one copy of an entry | 58, 62 |
| the gate for the disk too | 54 to 58, in nine runs |

**Fix.** The store's buffers for writing are each a thirty-second of the slack at most, and a large entry that is not packed stays where it was read. A large message or read waits until the kernel's measure
has room for it, beside those that are being read (`Gate`). What fills the process may be waiting for that very message, so the first in line waits for a second at most. Heartbeats have a lane that never waits.

**Cost.** Under 1 GiB, less of a large write is packed, so the log takes up to a seventh more. A node that stays near its limit reads one large message a second, and that one can still pass the limit if less than its size is left.
Slow senders of large messages bring that on sooner, by what they have announced.

**Test.** `test_the_buffers_of_a_nearly_full_node_together_stay_within_the_least_limit`, `a_large_message_waits_for_those_that_are_being_read_but_not_for_ever`,
`entries_of_any_size_go_through_small_buffers_and_come_back_whole`. Planted: `large-messages-all-at-once`.

**Attacked.** By running: slow senders took a node past its limit, one message a second ([967](0967-slow-messages-added-up.md)). By reading: no wait depends on memory being freed, and none holds a turn of the intake, so there is no deadlock.
Small requests do not wait, and small notes have their own lane. Peers waited behind all clients, which 967 mends too. `Window::take` returns only bytes that were read, and leaves no stale window.
