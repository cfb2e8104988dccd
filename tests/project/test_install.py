"""A portable wheel gives the package and the command without Rust, and the documented examples work."""

import ast
import importlib.resources
import importlib.util
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

import embedps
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

DOCTEST = """
import doctest, sys, numpy as np, embedps
with embedps.connect() as client:
    names = {"np": np, "embedps": embedps, "client": client}
    sys.exit(doctest.testfile("example", module_relative=False, globs=names).failed)
"""


def examples() -> Iterator[tuple[str, str, list[str]]]:
    """Yields each one's place, its text, and the arguments for Python that run it from the file `example`."""
    for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]:
        if blocks := re.findall(r"^```python\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL):
            yield page.name, "".join(blocks), ["example"]
    for module in sorted(ROOT.glob("python/**/*.py")):
        for node in ast.walk(ast.parse(module.read_text())):
            if not isinstance(node, ast.Module | ast.ClassDef | ast.FunctionDef):
                continue
            if ">>>" in (text := ast.get_docstring(node) or ""):
                yield f"{module.relative_to(ROOT)}:{getattr(node, 'name', 'top')}", text, ["-c", DOCTEST]


def run_examples(python: Path, address: str, folder: Path, subtests: pytest.Subtests) -> None:
    """Each starts in an empty folder, on a cluster without tables."""
    # Lends it PyTorch and the like. They come after its own packages, and embedps is not among them.
    (site,) = python.parents[1].glob("lib/*/site-packages")
    (site / "lent.pth").write_text("\n".join(path for path in sys.path if path.endswith("site-packages")))
    found = list(examples())
    assert {"README.md", "python/embedps/__init__.py:top"} <= {place for place, _, _ in found}
    for nth, (place, text, arguments) in enumerate(found):
        with subtests.test(place), embedps.connect(address) as client:
            for package in ("jax", "lightning", "torch", "torchrec"):
                if re.search(rf"(import|from) {package}\b", text) and not importlib.util.find_spec(package):
                    pytest.skip(f"{place} needs {package}; run `make torch`")
            for table in client.tables():
                client.drop_table(table)
            (cwd := folder / f"example{nth}").mkdir()
            (cwd / "example").write_text(text)
            subprocess.run(
                [python, *arguments], cwd=cwd, env={**os.environ, "EMBEDPS_ADDRESS": address}, check=True
            )


# It compiles everything once more, perhaps on two cores.
@pytest.mark.timeout(1800)
@pytest.mark.online
def test_a_clean_environment_gets_a_working_package_and_command(
    tmp_path: Path, subtests: pytest.Subtests, monkeypatch: pytest.MonkeyPatch
) -> None:
    python, command = tmp_path / "venv/bin/python", tmp_path / "venv/bin/embedps"
    monkeypatch.delenv("PYTHONPATH", raising=False)
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    # What is tested here is the packaging, so it need not be optimized.
    # It is linked as by `make wheel`, so the build fails if the code comes to need a newer glibc.
    build = {
        "CARGO_INCREMENTAL": "0",
        "CARGO_TARGET_DIR": str(ROOT / "target/wheel"),
        "MATURIN_PEP517_ARGS": "--profile dev --zig --compatibility manylinux2014",
        "CARGO_ZIGBUILD_ZIG_PATH": str(importlib.resources.files("ziglang") / "zig"),
    }
    subprocess.run(
        [python, "-m", "pip", "wheel", "--quiet", "--no-deps", "--wheel-dir", tmp_path, ROOT],
        check=True,
        env={**os.environ, **build, "CARGO_PROFILE_DEV_OPT_LEVEL": "0", "CARGO_PROFILE_DEV_DEBUG": "0"},
    )
    # From here on there is no Rust, nor any other compiler.
    monkeypatch.setenv("PATH", str(python.parent))
    (wheel,) = tmp_path.glob("embedps-*-abi3-*manylinux2014*.whl")
    subprocess.run([python, "-m", "pip", "install", "--quiet", wheel], check=True)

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
            for arguments in ["export", "t", "rows"], ["import", "rows", "--table", "copy"]:
                subprocess.run([command, *arguments, "--address", address], cwd=tmp_path, check=True)
            run_examples(python, address, tmp_path, subtests)
            up.send_signal(signal.SIGINT)
            assert up.wait(PATIENCE_S) == 0
        finally:
            up.kill()
