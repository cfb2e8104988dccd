# 5434: The width of a table in a forged map overflowed

**Found by** the attack by forged frames, in `crates/hostile`.

**How it showed.** The sum in `TableSpec::whole_row_floats` overflowed, which panics in the checked profile.

**Cause.** A map from another node may hold a definition that no catalog has validated.

**Fix.** The sum saturates (commit 94783053).

**Test.** `frames` in `crates/hostile/tests/attacks.rs`, which reached it by chance. It has no test of its own.
