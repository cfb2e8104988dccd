# 6150: A full line of pulls starved workers (H101)

**Found by** the tester of limits, and by the tester of histories.

**How it showed.** A node of 1 GiB could serve each of 600 equal workers once in 13 s. Within a minute, 46 pulls failed, and workers got from 0 to 11 answers.

**Cause.** A pull whose keys did not fit was declined, and kept no place. It backed off for longer each time, so each free place went to a worker that had just been served.

**Fix.** The line drops the keys and keeps the place. When there is memory again it calls for the keys, and they return to that place ([6150](../decisions/6150-one-line-at-every-size.md)).

**Test.** `tests/overload/test_full_line_of_pulls.py`, and `a_full_line_keeps_everybodys_place_and_has_keys_sent_at_most_twice` in the line's unit tests.

**Cost.** Such a pull's keys travel twice, where they used to travel at each try.
