"""Stores folders of `Checkpoints` in many states, for test_old_jobs.py. Run it as make_sample.py says.

jobs-0.5.0.tar.xz is of release 0.5.0. It has one folder for each of `STARTS`, whose tables begin with its
name, and the data folder of the one node that has their rows.
"""

import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest import mock

import embedps
from cluster import PATIENCE_S, Cluster
from embedps import _snapshots
from jobs import Crash, Job
from old.make_sample import at_ports

PORT = 7420
# Each job has saved the steps 0, 2 and 4, and has trained up to 6. These are the steps that they go on from.
STARTS = {
    "stopped": 6,
    "nameless": 4,
    "half-pushed": 6,
    "offsets": 6,
    "added": 6,
    "drafted": 6,
    "rolled-back": 2,
    "interrupted": 2,
    "fork.stopped": 2,
}


@contextmanager
def life(address: str, folders: Path, name: str, **options: str) -> Iterator[Job]:
    with embedps.connect(address, PATIENCE_S, writer=None if "nameless" in name else name) as client:
        yield Job(client, f"{name}.", folders / name, **options)


def train(job: Job, start: int, end: int, has_offsets: bool) -> None:
    for step in range(start, end):
        if has_offsets:
            assert job.checkpoints.offsets(step, {"clicks": range(99)}, 3)["clicks"].start == 3 * step
        job.train(step, step + 1, every=2 if step < 4 else None)


def write(address: str, folders: Path, name: str) -> None:
    with life(address, folders, name) as job:
        train(job, job.checkpoints.resume(), 2, name == "offsets")
    with life(address, folders, name, keys="abc" if name == "added" else "ab") as job:
        train(job, job.checkpoints.resume(), 6, name == "offsets")
        if name == "stopped":
            job.checkpoints.fork("fork.", folders / "fork.stopped", step=2)
        elif name == "half-pushed":
            job.train(6, 8, keys="a")
        elif name == "drafted":
            job.checkpoints.save(6, wait=False)
        elif name == "rolled-back":
            job.checkpoints.roll_back(step=2)
        elif name == "interrupted":
            with mock.patch.object(_snapshots, "restore", side_effect=Crash), suppress(Crash):
                job.checkpoints.roll_back(step=2)
        if writing := job.checkpoints._writing:
            writing.result(PATIENCE_S)


def main() -> None:
    cluster = Cluster(1, prepare=at_ports(PORT))
    cluster.start()
    cluster.init(shards=2, replicas=1)
    with tempfile.TemporaryDirectory() as sample:
        for name in STARTS.keys() - {"fork.stopped"}:
            write(cluster.address, Path(sample), name)
        cluster.nodes[0].stop()
        shutil.copytree(cluster.nodes[0].data, Path(sample, str(PORT)))
        shutil.make_archive(sys.argv[1], "xztar", sample)
    cluster.close()


if __name__ == "__main__":
    main()
