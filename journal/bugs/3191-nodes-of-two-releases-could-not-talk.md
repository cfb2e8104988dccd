# 3191: Nodes of 0.3.0 and 0.4.0 could not talk

The tester of upgrades restarted one of three nodes with 0.4.0. Both sides said level 1, and then dropped each connection as malformed.
Level 1 had been frozen at an unreleased commit, whose messages had more fields.

Frames at level 1 now have [the first layout](../decisions/3190-two-layouts-of-a-head.md). Until `finalize`, a copy has one parcel under way, and a relayed push is sent back to its relay, as in 0.3.0.
The test is `every_message_keeps_its_bytes_and_belongs_to_a_level`, with samples that 0.3.0's code wrote.
