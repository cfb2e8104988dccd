"""Bugs that only a scenario of tests/promises shows. Its faults come at moments that vary."""

from pathlib import Path

from scenario import assert_holds


def test_a_mark_that_was_copied_with_its_disk_proves_nothing(tmp_path: Path) -> None:
    assert_holds("one-copied-mark", tmp_path)
