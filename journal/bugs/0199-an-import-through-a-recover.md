# 0199: `import` reported success after a `recover` had lost its rows

**How it showed.** A shard lost its disk between two files of an import, and was recovered. The import exited with 0, and up to half of the rows were missing.

**Cause.** It made none of a restore's checks, and a client hears of a loss only from a shard to which it sends more.

**Fix.** It asks every shard for its history before and after it loads (`admin/histories.rs`, which a restore uses too), looks at its client's losses, and asks the catalog whether the table is still there.

**Test.** `test_an_import_does_not_report_success_after_a_recover_has_lost_its_rows`.

**Cost.** Two requests to each shard. An import needs all shards, and the catalog at its end too.

**Attacked.** A second reader went through the order of the checks, and ran the test again on a busy machine. Nothing was found.
