# 0877: A rate that nobody had changed passed for one of 0.2.0 after an import

**How it showed.** After `import --restore-lr` into a table that was created with another rate, attached steps were refused, with the advice to undo the import's rate. No 0.2.0 was involved.

**Cause.** A table's first rate is not marked as chosen ([755](0755-a-rate-that-0-2-0-has-changed.md)). In the other table it thus looked changed.

**Fix.** It counts as chosen there.

**Cost.** None.

**Test.** `test_a_rate_that_is_imported_into_another_table_is_not_taken_for_an_old_one`.

**Attacked.** By reading only. An old rate stays old in any table that was not created with that very rate. Nothing was found.
