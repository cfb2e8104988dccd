# 0212: On Ray, a driver that just ended lost every row in memory

**How it showed.** With `--durability memory`, a driver pushed, had its pushes acknowledged, and exited without `stop`. The next `start` found no majority, and `recover` no row.

**Cause.** Ray killed the actors, and their nodes either with them or by the end of their standard input. So all crashed at once.

**Fix.** A node on Ray takes the end of its standard input for SIGTERM, and writes its rows. It runs under a shell in a session of its own, out of reach of what Ray kills with an actor. That covers
a driver that is killed. One that exits also waits for its nodes, by `atexit`, since its machines may be taken away next.

**Test.** `test_the_data_stays_when_the_driver_ends`, with a driver that just ends, that leaves Ray, and that is killed.

**Cost.** A driver's exit waits for the rows to be written. After a driver was killed its nodes hold their ports for that long, and a `start` in that time fails and says so.

**Attacked.** A second reader used a local `ray.init()`, and ended the driver by SIGTERM, SIGKILL, and Ctrl-C or SIGTERM to its whole group, with up to 3 million rows of 64 floats in memory, and with a snapshot under way. All rows came back.
But pushes that were under way at the exit were lost: see [270](0270-the-last-pushes-of-a-driver.md).
