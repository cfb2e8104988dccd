"""Open bugs that only a scenario of tests/promises shows. Its faults come at moments that vary."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PROGRAM, ROOT
from web import needs


def assert_holds(scenario: str, folder: Path) -> None:
    needs("nft")
    if os.geteuid() != 0:
        pytest.skip("needs root, for namespaces")
    command = [sys.executable, str(ROOT / "tests/promises/check.py"), "--seed", "1", scenario]
    environment = {**os.environ, "EMBEDPS_PROGRAM": PROGRAM, "TMPDIR": str(folder)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "1 of 1 runs held" in done.stdout, done.stdout + done.stderr


@pytest.mark.open_bug("One node that goes back together with its mark can give wrong answers", always=False)
def test_a_mark_that_was_copied_with_its_disk_proves_nothing(tmp_path: Path) -> None:
    assert_holds("one-copied-mark", tmp_path)


@pytest.mark.open_bug("Very large pushes take a small node past its memory limit", always=False)
def test_a_small_node_keeps_its_limit_whatever_its_leader_accepts(tmp_path: Path) -> None:
    assert_holds("huge-push", tmp_path)


@pytest.mark.open_bug("Large pushes to many shards at once take small nodes past their limit", always=False)
def test_equal_nodes_keep_their_limit_under_wide_pushes(tmp_path: Path) -> None:
    assert_holds("wide-pushes", tmp_path)


@pytest.mark.open_bug(
    "A nearly full cluster does not repair itself on a new node of the same size", always=False
)
def test_a_nearly_full_cluster_repairs_itself(tmp_path: Path) -> None:
    assert_holds("nearly-full-repair", tmp_path)


@pytest.mark.open_bug(
    "While five replicas regrow after `recover`, a pull can show a push that two lost disks then erase",
    always=False,
)
def test_what_a_regrowing_shard_of_five_has_shown_outlasts_two_disks(tmp_path: Path) -> None:
    assert_holds("second-fault-five", tmp_path)
