# 3516: A stall of 80 ms made a gateway end a ranker's connection

**Found by** the reviewer of the code.

**Cause.** The HTTP/2 library ends a connection after 20 calls that were cancelled before it accepted them, and reads all that has arrived before it accepts one.

**Fix.** A higher limit alone would only need a longer stall. So the socket is read in turns of 32 KiB, and the limit is more than a turn can hold.

**Cost.** A large request takes more polls. That was not measured.

**Test.** `test_calls_that_miss_their_deadline_do_not_end_the_others` and `test_any_number_of_calls_may_be_given_up`.
