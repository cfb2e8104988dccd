"""Checks embedps against the promises in PROMISES.md, from outside. Run it as root, from the project's root.

    check.py                     all scenarios but `soak`, which takes an hour, side by side
    check.py NAME...             only these; `list` names them
    check.py self-test           shows, with doctored records, that the oracle can fail
    check.py show FOLDER         the faults and the verdict of a run that was kept

The program is $EMBEDPS_PROGRAM, or target/release/embedps. It needs unshare, nsenter, ip, nft, and for some
scenarios loop and tun devices, cc, curl, openssl, prlimit and PyTorch. Nothing leaves a scenario's namespaces
or outlives them. The record and the logs of a run that breaks a promise are kept. Exits with 1 if a promise
is broken in a way that known.py does not list, and with 2 if a scenario could not be carried out.

The scenarios `upgrade*` also need the release before. It is built from its commit, unless $EMBEDPS_EARLIER
names a folder that has its program as `embedps`, and its package in `python/`.
"""

import argparse
import os
import random
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import doctored
from known import KNOWN, PROMISES
from oracle import Oracle
from record import Reader
from releases import build_earlier
from run import Run
from scenarios import SCENARIOS

LIMIT_S = 480  # for one scenario
LONG = {"soak": 4200}  # these have limits of their own, and run only by name
PASSED_ON = ("EMBEDPS_PROGRAM", "EMBEDPS_EARLIER", "EMBEDPS_LOG", "EMBEDPS_CROWD_CLIENTS")
SANDBOX = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def inside(name: str, folder: Path, seed: int) -> None:
    """Carries out one scenario, in its sandbox."""
    function, about = SCENARIOS[name]
    run = Run(folder, seed, **about)
    try:
        function(run)
    except Exception:
        (folder / "trouble").write_text(traceback.format_exc())
    run.close()
    os._exit(0)  # the sandbox takes every process with it


def judge(name: str, folder: Path):
    verdict = Oracle(Reader(folder).read()).judge()
    evidence = defaultdict(list)
    for promise in sorted(verdict.broken):
        for text in verdict.broken[promise][:2]:
            evidence[text].append(f"P{promise}")
    lines = [f"    {' '.join(promises)} {text}" for text, promises in evidence.items()]
    return verdict, "\n".join(
        [f"{name}: {'BROKEN' if verdict.broken else 'held'} {dict(verdict.figures)}", *lines]
    )


def outside(name: str, seed: int, top: Path, keep: bool):
    folder, began = top / f"{name}-{seed}", time.monotonic()
    folder.mkdir()
    environment = {
        key: value for key, value in os.environ.items() if not key.startswith("EMBEDPS_") or key in PASSED_ON
    }
    with open(folder / "scenario.log", "w") as log:
        try:
            subprocess.run(
                [*SANDBOX, sys.executable, __file__, "inside", name, folder, str(seed)],
                stdout=log,
                stderr=log,
                env={**environment, "OPENBLAS_NUM_THREADS": "1", "EMBEDPS_TOKEN": secrets.token_hex(16)},
                timeout=LONG.get(name, LIMIT_S),
                check=True,
            )
        except subprocess.SubprocessError as error:
            (folder / "trouble").write_text(f"{error}\n{(folder / 'scenario.log').read_text()[-1000:]}")
    shutil.rmtree(folder / "disks", ignore_errors=True)
    trouble = (folder / "trouble").read_text() if (folder / "trouble").exists() else ""
    verdict, text = judge(f"{name} (seed {seed}, {time.monotonic() - began:.0f} s)", folder)
    if verdict.broken or trouble or keep:
        text += f"\n    kept in {folder}" + (f"\n    COULD NOT BE CARRIED OUT: {trouble}" if trouble else "")
    else:
        shutil.rmtree(folder)
    print(text, flush=True)
    return name, verdict, trouble


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*")
    parser.add_argument(
        "--jobs", type=int, default=max(2, min(8, os.cpu_count() // 4)), help="scenarios at once"
    )
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="decides the faults, though not their exact moments",
    )
    parser.add_argument("--keep", action="store_true", help="also keep the runs that hold")
    options = parser.parse_args()
    match options.names:
        case ["inside", name, folder, seed]:
            inside(name, Path(folder), int(seed))
        case ["list"]:
            return print(
                "\n".join(f"{name:24} {function.__doc__}" for name, (function, _) in SCENARIOS.items())
            )
        case ["self-test"]:
            return doctored.main()
        case ["show", folder]:
            oracle = Oracle(Reader(Path(folder)).read())
            print("\n".join(f"{oracle.at(e['t'])}: {e['text']}" for e in oracle.of["fault"]))
            return print(judge(folder, Path(folder))[1])
    names = [
        name
        for name in SCENARIOS
        if name in options.names
        or (name not in LONG and any(re.fullmatch(pattern, name) for pattern in options.names or [".*"]))
    ]
    if not names:
        parser.error("no such scenario")
    if any(name.startswith("upgrade") for name in names):
        build_earlier()
    top = Path(tempfile.mkdtemp(prefix="promises-"))
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(
            pool.map(
                lambda job: outside(*job, top, options.keep),
                [(name, options.seed + n) for n in range(options.repeat) for name in names],
            )
        )
    print()
    for promise, title in PROMISES.items():
        broken = sorted({name for name, verdict, _ in results if promise in verdict.broken})
        tried = {name for name, verdict, _ in results if verdict.judged[promise]}
        result = (
            f"BROKEN in {', '.join(broken)}"
            if broken
            else f"held in {', '.join(sorted(tried)) if len(tried) < 5 else f'{len(tried)} scenarios'}"
        )
        print(f"P{promise:<4}{title:50} {result if tried or broken else 'not exercised'}")
    if not any(top.iterdir()):
        top.rmdir()
    return conclude(results)


def conclude(results) -> int:
    """Tells known breaks from new ones. Returns the exit code."""
    print()
    code = 0
    for name in dict.fromkeys(name for name, *_ in results):
        runs = [(verdict, trouble) for other, verdict, trouble in results if other == name]
        broken = {promise for verdict, _ in runs for promise in verdict.broken}
        excused, title = KNOWN.get(name, ((), ""))
        if new := broken - set(excused):
            code = 1
            print(f"NEW BREAK    {name}: {', '.join(f'P{promise}' for promise in sorted(new))}")
        elif any(trouble for _, trouble in runs):
            code = code or 2
            print(f"NOT DONE     {name}")
        elif broken:
            print(f"known break  {name}: {title}")
        elif title:
            print(
                f"NOW HOLDS    {name}, in {len(runs)} runs. If this is mended, take it out of known.py: "
                f"{title}"
            )
    print(
        f"{sum(not verdict.broken and not trouble for _, verdict, trouble in results)} of {len(results)} "
        "runs held"
    )
    return code


if __name__ == "__main__":
    sys.exit(main())
