# 5305: `restore --prefix` replaced trained tables

**How it showed.** The tester of defaults restored under a prefix that a colleague was using, and the colleague's rows were gone without a word (L117).

**Cause.** Only the snapshot's own source was spared.

**Fix.** A table that is in the way must be empty, unless `--replace` is given. That is checked at the start, before a drop for room, and just before the last step. We allow empty tables because workers may have opened them first. A first push in the few milliseconds after the last check is still replaced, and its worker's next push fails.

**Test.** `tests/backups/test_restore_prefixes.py`.
