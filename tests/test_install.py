"""`pip install .` gives the package and the command."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PATIENCE_S, ROOT

SCRIPT = """
import importlib.resources, sys, numpy as np, embedps
assert embedps.__file__.startswith(sys.prefix)
assert all((importlib.resources.files(embedps) / name).is_file() for name in ("py.typed", "_native.pyi"))
with embedps.connect(sys.argv[1]) as client:
    table = client.table("t", dim=2)
    table.push([7], np.ones((1, 2), np.float32)).result()
    print(table.pull([7]).tolist())
"""


# It compiles everything once more, perhaps on two cores.
@pytest.mark.timeout(1800)
def test_a_clean_environment_gets_a_working_package_and_command(tmp_path: Path) -> None:
    python, command = tmp_path / "venv/bin/python", tmp_path / "venv/bin/embedps"
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    # Other tests are using target/release. What is tested here is the packaging, so it need not be optimized.
    build = {"CARGO_TARGET_DIR": str(ROOT / "target/wheel"), "MATURIN_PEP517_ARGS": "--profile dev"}
    subprocess.run(
        [python, "-m", "pip", "install", "--quiet", ROOT],
        check=True,
        env={**os.environ, **build, "CARGO_PROFILE_DEV_OPT_LEVEL": "0", "CARGO_PROFILE_DEV_DEBUG": "0"},
    )

    assert subprocess.run([command, "no-such-command"], capture_output=True).returncode == 2
    with subprocess.Popen(
        [command, "up", "--nodes", "3", "--port", "0"], cwd=tmp_path, stdout=subprocess.PIPE, text=True
    ) as up:
        try:
            assert up.stdout is not None
            address = next(
                match[1] for line in up.stdout if (match := re.search(r"EMBEDPS_ADDRESS=(\S+)", line))
            )
            assert (
                subprocess.check_output([python, "-c", SCRIPT, address], cwd=tmp_path, text=True)
                == "[[-1.0, -1.0]]\n"
            )
            subprocess.run(
                [python, "-m", "embedps", "verify", "--address", address], cwd=tmp_path, check=True
            )
            up.send_signal(signal.SIGINT)
            assert up.wait(PATIENCE_S) == 0
        finally:
            up.kill()
