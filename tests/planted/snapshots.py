"""Bugs that let a snapshot mix steps, or a restore show or keep what it must not."""

from planted.bug import Bug, Edit, PythonTest, RustTest

WORK = "crates/table/src/work.rs"
AS_THEY_WERE = RustTest("crates/table/tests/frozen.rs", "frozen_rows_are_read_as_they_were", "have changed")
DAMAGED = "test_an_unfinished_or_damaged_export_is_refused_before_anything_changes"

BUGS = [
    Bug(
        "cut-misses-pushes",
        "A row that is pushed after a cut is not put aside.",
        [Edit(WORK, "preserve_ids(store, positions", "@.filter(|_| section.action != Action::Update)")],
        AS_THEY_WERE,
    ),
    Bug(
        "damaged-file-loaded",
        "A file of rows is loaded though it does not match its checksum.",
        [Edit("crates/export/src/manifest.rs", "sha256(&*file)? == expected", "@ || true")],
        PythonTest("tests/backups/test_export.py", DAMAGED, "Imported|assert 'damaged' in"),
    ),
]
