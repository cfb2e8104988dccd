# 4083: A cut comes before the check of its folder (open)

**Found by** the tester of 4080, which caused it.

**How it shows.** A snapshot of table objects fails if the store stalls at its start for longer than the cut's lease. And 70 refused ones in a row oust another snapshot's cut. Both raise, so 4080 stays: without it, a snapshot can hold the wrong table in silence.

**Cause.** The folder's checks in `export/src/snapshot.rs` run outside `hold`, so nothing renews the cut meanwhile, or releases it at a refusal. Running them inside was not tried.

**Test.** `test_refused_snapshots_oust_no_cut`, which is expected to fail.
