"""Open bugs that only a scenario of tests/promises shows. Its faults come at moments that vary."""

from pathlib import Path

import pytest

from scenario import assert_holds


@pytest.mark.open_bug("One node that goes back together with its mark can give wrong answers", always=False)
def test_a_mark_that_was_copied_with_its_disk_proves_nothing(tmp_path: Path) -> None:
    assert_holds("one-copied-mark", tmp_path)
