"""The planted bugs still fit the source. Whether they are caught takes longer to see: `make planted`."""

import re

import pytest

from planted import BUGS
from planted.bug import ROOT, Bug, Seeds


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_a_planted_bug_fits_the_source_and_its_test_exists(bug: Bug) -> None:
    assert all(text != (ROOT / path).read_text() for path, text in bug.plant().items())
    if not isinstance(bug.caught_by, Seeds):
        assert f" {bug.caught_by.name}(" in (ROOT / bug.caught_by.file).read_text()


def test_the_guarantees_name_every_bug_and_only_tests_that_exist() -> None:
    page = (ROOT / "docs/guarantees.md").read_text()
    code = "".join(file.read_text() for file in [*ROOT.glob("tests/*.py"), *ROOT.glob("crates/**/*.rs")])
    assert [name for name in re.findall(r"`(\w+_\w+_\w+_\w+)`", page) if f" {name}(" not in code] == []
    assert [bug.name for bug in BUGS if f"`{bug.name}`" not in page] == []
