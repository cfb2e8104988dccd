# 0517: Tiny sections swelled twentyfold

**How it showed.** Pulls or a push of sections with no ID, or one, took a node far past its limit, and the push did so again at each start.

**Cause.** A pass kept about 300 bytes for each section of 16.

**Fix.** It keeps nothing for an empty section, 16 bytes for any other, and 5 for each ID. That is less than the batch itself, so nothing has to be refused, and old logs are safe to replay.

**Cost.** Two binary searches for each section and stripe.

**Test.** `test_pulls_of_tiny_sections_take_no_node_past_its_memory_limit`, `test_a_push_of_empty_sections_takes_no_node_past_its_memory_limit`, and two more in `test_hostile_tokens.py`, which now send the same requests with `raw.py`.

**Attacked.** By reading only. The two tests that moved to `raw.py` send the same sections against the same limits.
