# 6405: A copy's throttle stayed shut, and rebuilds hung

**Found by** the tester who read the new pace of copies, within an hour of its merge. No release had it.

**How it showed.** A wiped node was rebuilt beside heavy pulls. After a lull, four workers pushed 24 MB each over links of 20 Mbit/s. A minute after all load had ended, the copies still stood at 7 to 35%, in four runs of four.

**Cause.** The ceiling is a share of what is logged, and what the pushes leave. Both were nearly 0. A piece is charged at the rate of its moment, so the node's next piece was due in the far future.

**Fix.** The ceiling is at least one piece a second.

**Test.** `a_piece_that_goes_while_pushes_leave_no_time_holds_the_next_back_for_a_second_at_most`.
