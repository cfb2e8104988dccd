# 3192: Workers of 0.3.0 could not snapshot or read changes

The tester of upgrades saw `stats` and `changes` fail, and `snapshot` hang. Scans, changes, their pages and two declines had changed within level 1.

A read of one table now has the bytes of 0.3.0, and so has its answer. A client asks an old node for one table at a time, and declines are adapted to an old worker.
An empty page of changes costs two headers again. The golden samples of requests and responses test the messages. The pages were checked with 0.3.0's package.

A running worker of 0.3.0 still cannot follow a split, since it keeps the ranges of its first map by design. It now gets a decline that it can read, and must be restarted.
