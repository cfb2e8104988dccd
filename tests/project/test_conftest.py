"""What conftest.py makes of skips and of expected failures, which decides what CI lets pass."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import ROOT

EXPECTED = "pytest.mark.xfail(strict=True)"


def run(tmp_path: Path, is_isolated: bool, mark: str, body: str) -> str:
    """What pytest prints for one such test."""
    if is_isolated and subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        pytest.skip("needs root, for network and mount namespaces")
    shutil.copy(ROOT / "tests/conftest.py", tmp_path)
    (tmp_path / "pytest.ini").write_text("[pytest]\naddopts = -ra\nmarkers = isolated")
    marks = f"@pytest.mark.isolated\n@{mark}" if is_isolated else f"@{mark}"
    (tmp_path / "test_it.py").write_text(f"import pytest\n{marks}\ndef test_it(): {body}")
    environment = {**os.environ, "EMBEDPS_NO_SKIP": "1", "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-m", "pytest", "--quiet"]
    return subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize(
    ("mark", "body", "verdict"),
    [
        (EXPECTED, "assert False", "1 xfailed"),
        (EXPECTED, "pass", "1 failed"),
        (EXPECTED, "pytest.skip('no tool')", "1 failed"),
        (f"{EXPECTED}\n@pytest.mark.usefixtures('missing')", "assert False", "1 error"),
        ("pytest.mark.filterwarnings('default')", "pytest.skip('no tool')", "1 failed"),
    ],
)
def test_ci_takes_an_expected_failure_but_no_skip_and_no_unexpected_pass(
    tmp_path: Path, is_isolated: bool, mark: str, body: str, verdict: str
) -> None:
    printed = run(tmp_path, is_isolated, mark, body)
    assert verdict in printed.splitlines()[-1], printed


@pytest.mark.parametrize("is_isolated", [False, True])
def test_a_failure_begins_with_its_assertion_and_its_seed(tmp_path: Path, is_isolated: bool) -> None:
    printed = run(tmp_path, is_isolated, "pytest.mark.filterwarnings('default')", "assert 0, 'a row is lost'")
    cause, _, replay = printed.partition("_\n")[2].splitlines()[:3]
    assert cause == "AssertionError: a row is lost" and "EMBEDPS_TEST_SEED=" in replay, printed
