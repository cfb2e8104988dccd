"""The release under test, and the one before it, from which clusters are upgraded."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

EARLIER_COMMIT = "41a38813"  # release 0.4.0


class Release(NamedTuple):
    program: str
    environment: dict[str, str]  # in which Python imports its package

    def version(self) -> str:
        return subprocess.check_output([self.program, "--version"], text=True).split()[1]


FOLDER = Path(os.environ.get("EMBEDPS_EARLIER", f"target/{EARLIER_COMMIT}")).absolute()
CURRENT = Release(os.path.abspath(os.environ.get("EMBEDPS_PROGRAM", "target/release/embedps")), {})
EARLIER = Release(str(FOLDER / "embedps"), {"PYTHONPATH": str(FOLDER / "python")})


def build_earlier() -> None:
    """Builds it from its commit, unless it is there."""
    if os.path.exists(EARLIER.program):
        return
    source = subprocess.check_output(["git", "archive", EARLIER_COMMIT])
    FOLDER.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "x"], input=source, cwd=FOLDER, check=True)
    command = "cargo build --release --locked --workspace --target-dir target"
    subprocess.run(command.split(), cwd=FOLDER, check=True)
    shutil.copy(FOLDER / "target/release/libembedps_native.so", FOLDER / "python/embedps/_native.abi3.so")
    shutil.copy(FOLDER / "target/release/embedps", EARLIER.program)
