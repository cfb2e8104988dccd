# 3068: One alter command undid another

**Found by** the testers of tables and of plain use. Both exited with 0, and one setting was gone.

**Cause.** A definition that was made for one version was applied to a later one.

**Fix.** `Client::alter_named` makes it anew for each version.

**Test.** `test_alter_commands_at_once_all_count` in `tests/test_table_races.py`.
