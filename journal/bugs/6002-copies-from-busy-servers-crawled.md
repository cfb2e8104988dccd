# 6002: Copies from busy servers crawled

**Found by** the run at full size, where two copies of 0.3 GB took 35 to 70 s.

**Cause.** A source took pieces that waited for the CPU for a sign of a narrow link, and turned gentle. It then sent 4 MB a second.

**Fix.** A busy source is not gentle, and paces copies by the wait of its pushes. [6000](../decisions/6000-a-returning-member-takes-a-copy.md) has the figures, and the cost.

**Test.** `a_busy_source_does_not_take_its_own_delay_for_a_narrow_link`.
