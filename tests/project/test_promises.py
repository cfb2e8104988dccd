"""`make promises` is too long for this suite. But its oracle must be able to fail, which needs no cluster."""

import runpy
import subprocess
import sys
from pathlib import Path


def test_the_oracle_of_the_promises_refuses_each_doctored_record() -> None:
    check = Path(__file__).parents[1] / "promises" / "check.py"
    done = subprocess.run([sys.executable, check, "self-test"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "an acknowledged push is lost: breaks P1" in done.stdout


def test_only_the_documented_limits_are_excused() -> None:
    root = Path(__file__).parents[2]
    limits = "".join((root / f"docs/{page}.md").read_text() for page in ("known-issues", "limits"))
    known = runpy.run_path(f"{root}/tests/promises/known.py")
    assert [title for title, *_ in known["BUGS"] if f"**{title}.**" not in limits] == []
