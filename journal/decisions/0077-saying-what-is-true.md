# 0077: Say what is true, and outlast what runs out

Each case was reproduced on real processes, and has a test in `test_operating.py`, `test_monitoring.py` or `test_ray.py`.

**The headline** went by pulls alone, so a cluster at its memory limit was "healthy". A group now also has `takes_pushes`,
and the headline and `--check` go by that and by the list of problems. One survey cannot see whether a repair advances. A second
survey would delay every `status` of a degraded cluster, so `status` no longer promises that anything mends itself.

**The alert.** The old rules each named a cause, and missed the causes that nobody had thought of. The new one counts the leaders
that hold a freshness proof, and compares that with the number of shards. It needs no word from a shard that is gone. Its price is
that a node which works but cannot be scraped raises it too.

**Certificates.** A node judges a renewed one with the verifier that its callers use. At the start it only warns, since there is
no old one to keep. The expiry comes from the same verifier, asked about the year 9999, which spares a parser of X.509.

**Descriptors.** Holders of the secret had no bound, as they were taken for operators. A bound alone would lock `status` out just when
it is needed, and a reserve would be filled by the next workers. So in the reserve the newest displaces the oldest.

**The log** counted the bytes of entries, while each sync takes whole blocks of 4 KiB. With one-row pushes it reached 9.2 MiB under
a limit of 2. The node now counts blocks.

**TLS greetings.** The lobby accepted no faster than it signed, so the flood queued in the kernel, ahead of the probes. A limit on each
host's rate would need a number, and would hit the workers behind one NAT. Instead each host begins one visit in a round of the
thread's tasks. Callers on the flood's own host still suffer from it.

**Ray.** `start` asks every machine for its folder, and starts all that have one, even beyond `nodes`: it cannot know which are
stale before they run. They start alone, so a failed start leaves no folder on a spare, which would look like data the next time.
