# 0465: A follower on a slow link never got a row

**How it showed.** At 4 Mbit/s no row of 37 MB arrived in 80 s.

**Cause.** Pages had a fixed size and a timeout, and all were thrown away. Pushes to the destination had the same flaw.

**Fix.** A request for changes times out only while no byte comes (`Pulse` in `admin/ask.rs`). Pages begin at 1 MiB, and double while they are saved within 4 s. A push is awaited for as long as it takes, with a complaint every 15 s.

**Cost.** A first copy takes up to six rounds more.

**Test.** `test_a_follower_gets_on_over_a_slow_link`.

**Attacked.** `changes` was run over a slow link, and never got a row: see [651](0651-changes-on-a-slow-link.md).
