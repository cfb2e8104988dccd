"""Times creating, snapshotting, restoring, verifying and following the same bytes in few or many tables.

It starts its own clusters, checks the restored rows, and prints one line of JSON.

    python benchmarks/backups.py --tables 300 --megabytes 19 --shards 64 --follow
    python benchmarks/backups.py --megabytes 2000 --shards 12 --durability memory --parts 1 2 4 --part-cores 1
"""

import argparse
import json
import os
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np

import embedps
from snapshot import PROGRAM, free_address

DIM = 64
ROW_BYTES = 8 + 4 * (DIM + 1)
PATIENCE_S = 120


class Run:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.stack = options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
        self.figures: dict[str, float] = {}

    def start(self, *arguments: str, cores: Sequence[int] = ()) -> "subprocess.Popen[bytes]":
        quiet = subprocess.DEVNULL if arguments[0] in ("serve", "follow") else subprocess.PIPE
        pin = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        process = subprocess.Popen([*pin, self.options.program, *arguments], stdout=quiet, stderr=quiet)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def run(self, address: str, *commands: list[str], cores_each: int = 0) -> bytes:
        cores = iter(sorted(os.sched_getaffinity(0)))
        processes = [
            self.start(*command, "--address", address, cores=[next(cores) for _ in range(cores_each)])
            for command in commands
        ]
        for process in processes:
            said = process.communicate()
            assert process.returncode == 0, said
        return said[0]

    def in_parts(self, address: str, count: int) -> None:
        path, ticket = self.folder / "parts", self.folder / "ticket"
        ticket.write_bytes(self.run(address, ["cut"]))
        for verb, more in ("snapshot", ["--ticket", str(ticket)]), ("restore", []):
            commands = [[verb, str(path), "--part", f"{nth}/{count}", *more] for nth in range(count)]
            with self.timed(f"{verb}_in_{count}_parts"):
                self.run(address, *commands, cores_each=self.options.part_cores)
        shutil.rmtree(path)

    def cluster(self) -> str:
        nodes, options = [free_address() for _ in range(self.options.nodes)], self.options
        address = ",".join(nodes)
        for node in nodes:
            where = ["--listen", node, "--data", str(self.folder / node), "--join", address]
            self.start("serve", *where, "--threads", str(options.threads))
        shape = ["--nodes", str(len(nodes)), "--shards", str(options.shards)]
        self.run(address, ["init", *shape, "--durability", options.durability])
        return address

    @contextmanager
    def timed(self, name: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.figures[f"{name}_s"] = round(time.monotonic() - began, 2)

    def measure(self) -> None:
        options, address, path = self.options, self.cluster(), str(self.folder / "snapshot")
        client = self.stack.enter_context(embedps.connect(address))
        with self.timed("create"):
            optimizer = embedps.RowwiseAdagrad(lr=0.1)
            tables = [client.table(f"t{nth}", DIM, optimizer=optimizer) for nth in range(options.tables)]
        random = np.random.default_rng(0)
        ids = random.integers(0, 2**63, int(options.megabytes * 1e6 / ROW_BYTES / len(tables)))
        gradients = random.random((1 + 50_000 // len(tables), DIM), np.float32)
        for some in np.array_split(ids, 1 + len(ids) // len(gradients)):
            client.push_many(dict.fromkeys(tables, (some, gradients[: len(some)])), timeout=PATIENCE_S)
        client.flush(PATIENCE_S)
        sample = ids[:: 1 + len(ids) // 10_000]
        expected = tables[-1].pull(sample)

        with self.timed("snapshot"):
            self.run(address, ["snapshot", path])
        before = commands_cpu_s()
        with self.timed("restore"):
            self.run(address, ["restore", path])
        self.figures["restore_cpu_s"] = round(commands_cpu_s() - before, 2)
        for count in options.parts:
            self.in_parts(address, count)
        if options.python:
            with self.timed("python_restore"):
                client.restore(path)
            with self.timed("python_snapshot"):
                client.snapshot(path + "-again").result()
        if options.export:
            with self.timed("export"):
                self.run(address, ["export", "t0", path + "-export"])
            with self.timed("import"):
                self.run(address, ["import", path + "-export", "--table", "imported"])
        with self.timed("verify"):
            self.run(address, ["verify"])
        assert (client.table(tables[-1].name).pull(sample) == expected).all()
        if options.increments:
            self.chain(address, client, ids)
        if options.follow:
            self.follow(address)

    def chain(self, address: str, client: embedps.Client, ids: np.ndarray) -> None:
        """Another hundredth of the rows changes before each snapshot. The figures are the last one's."""
        series, tables = self.folder / "series", list(client.tables().values())
        self.run(address, ["snapshot", str(series), "--incremental"])
        for nth in range(self.options.increments):
            some = ids[nth::100]
            client.push_many(dict.fromkeys(tables, (some, np.ones((len(some), DIM), np.float32))))
            client.flush(PATIENCE_S)
            with self.timed("incremental"):
                self.run(address, ["snapshot", str(series), "--incremental"])
        sizes = [sum(file.stat().st_size for file in it.iterdir()) for it in sorted(series.glob("[0-9]*"))]
        self.figures["incremental_percent"] = round(100 * sizes[-1] / sizes[0], 2)
        expected = tables[-1].pull(some)
        with self.timed("restore_of_chain"):
            self.run(address, ["restore", str(series)])
        assert (client.table(tables[-1].name).pull(some) == expected).all()

    def follow(self, source: str) -> None:
        destination, http = self.cluster(), free_address()

        def worst_lag_s() -> float:
            time.sleep(0.07)
            try:
                text = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
            except OSError:
                return np.inf
            return max(map(float, re.findall(r"lag_seconds\{\S+ (\S+)", text)), default=np.inf)

        with self.timed("first_copy"):
            self.start("follow", "--from", source, "--to", destination, "--http", http)
            deadline = time.monotonic() + PATIENCE_S
            while worst_lag_s() == np.inf and time.monotonic() < deadline:
                pass
        self.figures["idle_lag_s"] = round(statistics.median(worst_lag_s() for _ in range(40)), 2)


def commands_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    numbers = {"tables": 1, "megabytes": 19, "shards": 64, "nodes": 3, "threads": 2}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--parts", type=int, nargs="*", default=[], help="also snapshot and restore in so many"
    )
    parser.add_argument("--part-cores", type=int, default=0, help="give each part so many, as its machine")
    parser.add_argument("--increments", type=int, default=0, help="also take so many, and restore them")
    parser.add_argument("--durability", default="disk")
    parser.add_argument("--program", default=PROGRAM)
    parser.add_argument("--folder", help="for the nodes and the snapshot")
    parser.add_argument("--python", action="store_true", help="also snapshot and restore through Python")
    parser.add_argument("--export", action="store_true", help="also export and import the first table")
    parser.add_argument("--follow", action="store_true")
    with ExitStack() as stack:
        run = Run(parser.parse_args(), stack)
        run.measure()
        print(json.dumps(run.figures))


if __name__ == "__main__":
    main()
