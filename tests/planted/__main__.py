"""Plants each bug in a scratch copy, and requires that its check fails, in the words expected."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from planted import BUGS
from planted.bug import ROOT, Bug, PythonTest, RustTest, Seeds

SCRATCH = ROOT / "target/planted"
SOURCES = ["Cargo.toml", "Cargo.lock", "pyproject.toml", "crates", "golden", "python", "tests"]
NATIVE = "python/embedps/_native.abi3.so"
# The seeds that `make test` runs, and so those known to pass without the bug.
SEEDS = 2000
# Only a guard against hangs.
PATIENCE_S = 3600
# That of `make test`, with the same assertions.
PROFILE = "checked"


class Copy:
    """The source, with a build folder that lasts from one bug to the next."""

    def __init__(self, number: int, cores: int) -> None:
        self.folder, self.cores = SCRATCH / str(number) / "source", cores
        self.environment = {
            **os.environ,
            "CARGO_INCREMENTAL": "1",
            "CARGO_BUILD_JOBS": str(cores),
            "CARGO_TARGET_DIR": str(self.folder.parent),
            "EMBEDPS_PROGRAM": str(ROOT / "target/release/embedps"),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONPATH": str(self.folder / "python"),
        }

    def plant(self, bug: Bug) -> None:
        """Writes only what differs, so that cargo builds nothing else again."""
        wanted = {path: (ROOT / path).read_bytes() for path in sources(ROOT)}
        wanted |= {Path(path): text.encode() for path, text in bug.plant().items()}
        for path in sources(self.folder) - wanted.keys():
            (self.folder / path).unlink()
        for path, content in wanted.items():
            file = self.folder / path
            if not file.exists() or file.read_bytes() != content:
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_bytes(content)

    def build(self, target: str, product: str) -> Path:
        build = ["cargo", "build", "--quiet", f"--profile={PROFILE}", "--locked", "--workspace", target]
        subprocess.run(build, cwd=self.folder, env=self.environment, check=True)
        return self.folder.parent / PROFILE / product

    def run(self, bug: Bug) -> tuple[str, str | None]:
        """What its check printed, and the line in which it failed as it should, if it did."""
        environment = self.environment
        match bug.caught_by:
            case Seeds(says, mode):
                command = [str(self.build("--bin=embedps-sim", "embedps-sim"))]
                command += [f"--seeds={SEEDS}", f"--threads={self.cores}", f"--stop-at={says}"]
                command += mode.split()
                failure = rf"^FAILED \d+ times: {re.escape(says)}.*\n.*\n *(.*)"
            case RustTest(file, name, says):
                _, crate, folder, target, *_ = Path(file).with_suffix("").parts
                command = ["cargo", "test", f"--profile={PROFILE}", "--locked", name]
                # With all packages chosen the dependencies keep their features, and are compiled only once.
                command += (
                    [f"-pembedps-{crate}", "--lib"]
                    if folder == "src"
                    else ["--workspace", f"--test={target}"]
                )
                failure = rf"^thread '\S*{name}'.* panicked at .*\n(.*(?:{says}).*)"
            case PythonTest(file, name, says, native):
                if native:
                    shutil.copy(self.build("--lib", "libembedps_native.so"), self.folder / NATIVE)
                elif any(edit.path.endswith(".rs") for edit in bug.edits):
                    environment = {
                        **environment,
                        "EMBEDPS_PROGRAM": str(self.build("--bin=embedps", "embedps")),
                    }
                command = [sys.executable, "-m", "pytest", f"{file}::{name}"]
                failure = rf"^E +(.*(?:{says}).*)"
        done = subprocess.run(
            command,
            cwd=self.folder,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=PATIENCE_S,
        )
        found = re.search(failure, done.stdout, re.MULTILINE)
        return done.stdout, found[1] if found and done.returncode != 0 else None


def sources(root: Path) -> set[Path]:
    paths = (path for name in SOURCES for path in [root / name, *(root / name).rglob("*")])
    return {path.relative_to(root) for path in paths if path.is_file() and "__pycache__" not in path.parts}


def main() -> int:
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(prog="planted", description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant [default: all]")
    parser.add_argument("--jobs", type=int, default=min(4, -(-cores // 4)), help="how many at once")
    parser.add_argument("--cores", type=int, default=cores, help="how many cores they share")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - {bug.name for bug in BUGS}:
        parser.error(f"no bug is called {', '.join(unknown)}; there are {', '.join(b.name for b in BUGS)}")
    copies: SimpleQueue[Copy] = SimpleQueue()
    for number in range(arguments.jobs):
        copies.put(Copy(number, max(1, arguments.cores // arguments.jobs)))

    def is_caught(bug: Bug) -> bool:
        try:
            bug.check_fit()
        except (ValueError, FileNotFoundError) as error:
            print(f"UNFIT {bug.name}: {error}", flush=True)
            return False
        copy, began = copies.get(), time.monotonic()
        try:
            copy.plant(bug)
            output, evidence = copy.run(bug)
        finally:
            copies.put(copy)
        log = SCRATCH / f"{bug.name}.log"
        log.write_text(output)
        verdict, took_s = "caught" if evidence else "MISSED", time.monotonic() - began
        evidence_or_log = evidence or f"expected {bug.caught_by.says!r}; see {log}"
        print(f"{verdict} {bug.name} ({took_s:.0f} s): {bug.breaks}\n    {evidence_or_log:.160}", flush=True)
        return evidence is not None

    bugs = [bug for bug in BUGS if bug.name in arguments.names or not arguments.names]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        caught = sum(pool.map(is_caught, bugs))
    print(f"\n{caught} of {len(bugs)} planted bugs were caught")
    return int(caught < len(bugs))


if __name__ == "__main__":
    sys.exit(main())
