# 5620: `recover` hides a child's files from before the split

**Found by** the tester of the fixes to `recover`.

**How it shows.** A child is restarted with `--from` or `--empty`, and a node then returns with later rows from before the split. It keeps them, but no command prints the name that `--keep` needs, and the alarm names only the parent.

**Cause.** `pick` in `crates/admin/src/remains.rs` drops an ancestor's files whenever the child has rows of its own.

**Proposed fix.** Drop them only if one of the child's own sources contains their ancestry, and let the alarm name the heirs.

**Test.** `test_recover_names_the_files_that_have_a_childs_rows` shows it. It has since been fixed: see [6352](6352-former-members-erased-a-lost-childs-rows.md).
