# 0675: Snapshots and exports never ended over a narrow link

**How it showed.** An export of 5 MiB from three nodes over 8 Mbit/s gave up after two minutes, without a page. So did snapshots over 4 Mbit/s.

**Cause.** A command gave each request 5 s, whether or not its answer was arriving. Four shards were read at once, each soon from all its voters, so no page of 1 MiB came in time, and all began again.

**Fix.** A command's timeouts count from the last bytes of an answer that is under way. That holds for maps and reports too, and for the caller's own patience. A pulse is no such byte: a node that takes no requests still sends those.

**Cost.** A command may outlast its `--timeout` while an answer arrives. A late page is still asked of every voter, so a narrow link carries it up to that many times. A large *request* of a command still has 5 s.

**Test.** `test_a_snapshot_ends_though_its_page_outlasts_every_timeout`.

**Attacked,** with real processes, while a page of 0.9 MiB arrived at 70 KB/s. When its connection got stuck, the snapshot asked again and ended. When the node was paused too, it failed within 5 s. By reading, pulses put no timeout off under TLS either, since only their own four bytes are counted. It held.
