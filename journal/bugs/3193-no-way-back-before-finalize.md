# 3193: There was no way back before `finalize`

The tester of upgrades lowered `max_rows` or split at level 1, and 0.3.0 then did not understand the log. Nor did it read snapshots taken at level 1.
These entries and formats were counted as level 1, though 0.3.0 lacks them.

Below level 2 a split is now refused, a table shrinks at once, and a snapshot has format 1, with files for each table. Each cut asks a node for the level.
The tests are `test_the_folders_can_be_split` and the golden samples. Going back after a shrink and a snapshot was checked with 0.3.0's program.
