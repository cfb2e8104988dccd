# 6151: Trainers' keys shut read tokens out of the line (H102)

**Found by** the tester of limits.

**How it showed.** Beside 300 trainers on narrow links, a read token got no lookup of ten IDs in 40 s, while a train token got 198.

**Cause.** A reader was declined once all waiting keys, the trainers' included, took half of their bound.

**Fix.** Each room of the line can keep some keys whatever the others hold. Beyond the bound, the fullest room gives keys up ([6150](../decisions/6150-one-line-at-every-size.md)).

**Test.** `tests/overload/test_starved_readers.py`, and `readers_have_their_lane_in_a_line_that_trainers_fill`.

**Cost.** The keys can pass their bound by one connection's share for each room.
