"""Bugs that let a snapshot mix steps, or a restore show or keep what it must not."""

from planted.bug import REPLICA, Bug, Edit, PythonTest, RustTest, story

STAGING = "crates/export/src/staging.rs"
FREEZING = f"{REPLICA}/machine/freezing.rs"
WORK = "crates/table/src/work.rs"
STEPS = "crates/protocol/src/snapshot.rs"
FINISHED = "crates/export/src/finished.rs"
POSITIONS = "crates/export/src/positions.rs"
PUBLISH = "crates/export/src/publish.rs"
WRITERS = f"{REPLICA}/push/writers.rs"
AS_THEY_WERE = RustTest("crates/table/tests/frozen.rs", "frozen_rows_are_read_as_they_were", "have changed")
RECOVERED = "test_a_restore_fails_if_a_shard_is_recovered_after_its_last_rows"
DAMAGED = "test_an_unfinished_or_damaged_export_is_refused_before_anything_changes"
AT_ONCE = "staged_tables_are_hidden_until_all_take_their_places_at_once"

BUGS = [
    Bug(
        "cut-misses-deletions",
        "A row that is deleted after a cut is not put aside.",
        [Edit(WORK, "preserve_ids(store, positions", "@.filter(|_| section.action != Action::Delete)")],
        AS_THEY_WERE,
    ),
    Bug(
        "cut-misses-packed-deletions",
        "Nor is one that goes with a large deletion, whose IDs are packed.",
        [Edit(WORK, "ids.clone(), sieve", "ids.clone().take(0), sieve")],
        RustTest(
            "crates/table/tests/large_deletions.rs",
            "rows_counts_cuts_changes_and_copies_are_as_after_small_deletions",
            "a cut differs",
        ),
    ),
    Bug(
        "cut-misses-expiry",
        "A row that expires after a cut is not put aside.",
        [Edit("crates/table/src/store/removal.rs", "preserve(ids.iter()", "@.take(0)")],
        AS_THEY_WERE,
    ),
    Bug(
        "cut-while-copying",
        "A replica takes a cut while its rows are still arriving.",
        [Edit(FREEZING, "if step.host.is_exact", "@ || true")],
        story(
            "snapshots",
            "a_replica_that_was_being_built_at_a_cut_does_not_serve_it",
            "served wrongly|a cut has changed",
        ),
    ),
    Bug(
        "cut-taken-twice",
        "A late copy of the request for a cut takes another.",
        [Edit(FREEZING, "self.cuts.position_of(*key)", "@.filter(|_| false)")],
        story("snapshots", "a_late_copy_of_the_request_for_a_cut_leaves_it_as_it_is", "the cut is replaced"),
    ),
    Bug(
        "snapshot-returns-early",
        "`snapshot` returns before the shards are cut.",
        [Edit("python/embedps/_snapshots.py", "transfer.wait_for_cut()", "pass")],
        PythonTest(
            "tests/backups/test_snapshots.py",
            "test_a_snapshot_holds_no_push_that_is_made_after_its_call_has_returned",
            "a later push",
        ),
    ),
    Bug(
        "parts-of-two-snapshots",
        "Parts with different metadata are restored as one snapshot.",
        [Edit(FINISHED, ".is_like(&first.about.notes)", "@ || true")],
        RustTest(FINISHED, "parts_with_different_notes_are_not_one_snapshot", "taken for one"),
    ),
    Bug(
        "positions-of-any-shard",
        "Rows are dealt out anew though their shards hold different batches.",
        [Edit(POSITIONS, "|_| all.len() > 1", "@ && false")],
        RustTest(
            POSITIONS, "positions_that_differ_go_back_only_within_their_own_ranges", "pass for agreeing"
        ),
    ),
    Bug(
        "unknown-position-skips",
        "A shard reports a writer's batches as saved though a restore has left its position unknown.",
        [Edit(WRITERS, "Batch::UNKNOWN_POSITION => return Err(Refusal::UnknownPosition),", "")],
        RustTest(
            WRITERS,
            "no_batch_is_taken_or_skipped_at_an_unknown_position_until_the_writer_is_forgotten",
            "passes for saved",
        ),
    ),
    Bug(
        "stranger-part-published",
        "A part is published though it does not belong with the others in its folder.",
        [Edit(PUBLISH, "(holding).map_err", "(ours).map_err")],
        RustTest(PUBLISH, "only_parts_that_agree_with_the_first_claim_are_published", "a stranger is let in"),
    ),
    Bug(
        "import-outlives-recover",
        "An import reports success though a shard has lost some of its rows.",
        [
            Edit(
                "crates/export/src/import.rs",
                "histories.check(job.admin, job.patience).await?;",
                "drop(histories);",
            )
        ],
        PythonTest(
            "tests/backups/test_backups.py",
            "test_an_import_does_not_report_success_after_a_recover_has_lost_its_rows",
            "rows are missing",
        ),
    ),
    Bug(
        "staged-table-shows",
        "A table that a restore is still loading can be opened.",
        [Edit("crates/table/src/spec.rs", "table.staged.is_none()", "@ || true")],
        RustTest(STEPS, AT_ONCE, "a staged table shows"),
    ),
    Bug(
        "replaced-table-stays",
        "A table that a restore has replaced still takes pushes.",
        [Edit(STEPS, "!replaced.contains(&table.id)", "@ || true")],
        RustTest(STEPS, AT_ONCE, "an old table stays"),
    ),
    Bug(
        "staged-rows-expire",
        "Rows expire while a restore is still loading their table.",
        [Edit(f"{REPLICA}/machine/expiry.rs", "it.staged.is_some()", "@ && false")],
        PythonTest(
            "tests/backups/test_restore.py",
            "test_no_row_expires_while_its_table_is_being_restored",
            "rows have expired",
        ),
    ),
    Bug(
        "restore-outlives-recover",
        "A restore puts its tables in place though a shard has lost their rows in a `recover`.",
        [
            Edit(STAGING, "staged.check_histories().await?;\n        Ok(warnings)", "Ok(warnings)"),
            Edit(STAGING, "pin!(staged.check_histories())", "pin!(async { Ok::<(), AdminError>(()) })"),
        ],
        PythonTest("tests/backups/test_restore_faults.py", RECOVERED, "was put in place"),
    ),
    Bug(
        "recover-in-last-step",
        "A restore reports success though a shard was recovered during its last step.",
        [
            Edit(
                STAGING,
                '.with_context(|| format!("the tables are in place,',
                ".or(Ok::<(), AdminError>(()))@",
            )
        ],
        PythonTest("tests/backups/test_restore_faults.py", RECOVERED, "passes for restored"),
    ),
    Bug(
        "late-restore-step",
        "A late copy of a restore's first step empties what a later restore has loaded.",
        [Edit(STEPS, "if tables_version == set.version", "if tables_version <= set.version")],
        RustTest(STEPS, "a_late_step_changes_nothing", "a late step has changed"),
    ),
    Bug(
        "restore-returns-early",
        "A shard confirms a restore of which it has not heard.",
        [Edit(f"{REPLICA}/node/requests.rs", "if tables_version > map.tables.version", "@ && false")],
        story(
            "snapshots",
            "no_replica_serves_a_replaced_table_once_its_shard_has_confirmed_the_restore",
            "tables that it lacks",
        ),
    ),
    Bug(
        "cut-misses-pushes",
        "A row that is pushed after a cut is not put aside.",
        [Edit(WORK, "preserve_ids(store, positions", "@.filter(|_| section.action != Action::Update)")],
        AS_THEY_WERE,
    ),
    Bug(
        "damaged-file-loaded",
        "A file of rows is loaded though it does not match its checksum.",
        [Edit("crates/export/src/load.rs", "actual == *expected", "@ || true")],
        PythonTest("tests/backups/test_export.py", DAMAGED, "Imported|assert 'damaged' in"),
    ),
    Bug(
        "restore-drops-positions",
        "A restore brings back the rows, and not the writers' positions.",
        [Edit(STAGING, "self.positions.deal(range, tables)", "self.positions.deal(range, &tables[..0])")],
        PythonTest(
            "tests/backups/test_restore.py",
            "test_a_writer_goes_back_with_its_table_into_any_shards",
            "assert 0 == 10",
            native=True,
        ),
    ),
    Bug(
        "restore-fills-a-node",
        "What a restore has loaded makes a node full, so everybody's pushes are refused.",
        [Edit(f"{REPLICA}/node/upkeep.rs", "memory_bytes.saturating_sub(staged_bytes)", "memory_bytes")],
        PythonTest(
            "tests/backups/test_snapshot_room.py",
            "test_a_restore_that_outgrows_its_estimate_fails_and_others_go_on_adding_rows",
            "at (the|its) memory limit",
        ),
    ),
    Bug(
        "claim-taken-for-the-winner",
        "A part that agrees with the claim goes on before the first part has a manifest.",
        [Edit(PUBLISH, "if first == *part", "@ || ours.check::<T>(&holding).is_ok()")],
        RustTest(PUBLISH, "runs_of_two_steps_that_wake_in_any_order_finish_parts_of_one", "of two steps are"),
    ),
    Bug(
        "held-name-forgotten",
        "A writer is forgotten with its tables, though a process holds its name.",
        [Edit(WRITERS, "self.holder.is_none() && ", "")],
        RustTest(
            WRITERS, "only_names_that_nobody_holds_and_whose_tables_are_gone_are_strays", "passes for a stray"
        ),
    ),
    Bug(
        "unlisted-writer-goes-on",
        "A writer that a restore had no room for starts from 0.",
        [Edit(WRITERS, ".or_else(unknown)", ".or_else(|| unknown().and(None))")],
        RustTest(
            WRITERS,
            "a_full_shard_stops_the_writers_that_it_has_no_room_for_until_it_is_told_to_forget_them",
            "may count twice",
        ),
    ),
    Bug(
        "spool-unchecked",
        "A page of a cut is made from a spool whose bytes have changed on the disk.",
        [Edit("crates/table/src/spool/run.rs", "== Some(it.checksum)", "@ || true")],
        RustTest(
            "crates/table/tests/frozen.rs",
            "a_cut_is_lost_and_gives_all_back_if_its_disk_is_slow_or_full_or_errs",
            "left == right",
        ),
    ),
    Bug(
        "cut-shows-later-rows",
        "A row that is made after a cut passes for one that has not changed.",
        [
            Edit(
                "crates/table/src/store/frozen.rs",
                "frozen.records.replace(record, true)",
                "frozen.records.replace(record, false)",
            )
        ],
        AS_THEY_WERE,
    ),
    Bug(
        "cut-takes-an-earlier-ones-rows",
        "A cut takes rows from a shared spool that were put aside before it.",
        [Edit("crates/table/src/spool/draft.rs", "it.newest_cut() >= index", "@ || true")],
        AS_THEY_WERE,
    ),
]
