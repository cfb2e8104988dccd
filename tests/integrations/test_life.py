"""The example of a model's life runs, and checks each of its own claims."""

import subprocess
import sys

from cluster import ROOT


def test_a_model_is_killed_resumed_and_restored_while_it_is_served() -> None:
    output = subprocess.check_output([sys.executable, str(ROOT / "examples/life/story.py")], text=True)
    assert "none failed" in output
