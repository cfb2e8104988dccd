"""Stores what one release writes, for test_old_releases.py to open. Run it once for each release, as root:

    EMBEDPS_PROGRAM=RELEASE/target/release/embedps PYTHONPATH=RELEASE/python:tests:tests/harness \\
        unshare --net sh -c 'ip link set lo up && .venv/bin/python tests/old/make_sample.py tests/old/NAME'

RELEASE is a built checkout of it. Never make a sample again with a later release.

| NAME | written by |
|---|---|
| 564d07e, 656121a | those commits, in the formats 5 and 6 |
| level-1 | release 0.3.0 (b4c82adb) |
| level-2 | b2ae8cc3, the first with a split and bfloat16 state |
| 41a38813 | release 0.4.0, the first with changed_tables.py, writers.json and backups |
| level-3 | release 0.5.0, the first with incremental backups and a job |

| in NAME.tar.xz | what it is |
|---|---|
| 7400, 7401, 7402 | the folders of a cluster that lost power, with checkpoints and later entries in the log |
| 7410 | the folder of a node in memory mode that was stopped, with a follower's copies and records |
| snapshot, exports, checkpoint | of the first cluster as it ended; the last is PyTorch's |
| backups | a series of three snapshots, which ends likewise |
| job | the folder of `embedps.torch.Checkpoints` |
| writers.json | the position of every writer in every table |
| expected.npz | what the release itself pulled: then, and after one more step |
"""

import itertools
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

import embedps
from cluster import PROGRAM, Cluster, Node, eventually
from old.changed_tables import EARLY, LATE, change_tables

Rows = npt.NDArray[np.float32]

TRAINED, COPIES = 7400, 7410
WRITER, BATCHES = "worker", 6
JOB, JOB_STEPS = "job", (2, 4)
HAS_LEVEL_3 = embedps.__version__ != "0.4.0"
FOLLOWED = ["adam", "float16"]
# They cover all 64 bits. The first ten are deleted, and the last ten never pushed.
IDS = np.arange(60, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
TABLES: dict[str, dict[str, Any]] = {
    "sgd": {"optimizer": embedps.SGD(lr=0.5, weight_decay=0.1), "wire": "bfloat16"},
    "rowwise": {"optimizer": embedps.RowwiseAdagrad(lr=0.1), "wire": "int8"},
    "adagrad": {"optimizer": embedps.Adagrad(lr=0.1, max_gradient=1.0)},
    "adam": {"optimizer": embedps.Adam(lr=0.1)},
    "ftrl": {"optimizer": embedps.FTRL(lr=0.1, l1=0.01, l2=0.1), "init": embedps.Zeros()},
    "float16": {"optimizer": embedps.Adagrad(lr=0.1), "storage": "float16"},
    "bfloat16": {"optimizer": embedps.Adam(lr=0.1), "state": "bfloat16"},
    "lifetime": {
        "optimizer": embedps.SGD(lr=0.1),
        "lifetime": embedps.Lifetime(admit_after=2, expire_after=86400, candidates=2**14),
    },
}


def gradients(batch: int) -> Rows:
    return ((np.arange(200, dtype=np.float32) * batch % 17 - 8) / 4).reshape(50, 4)


def tables(client: embedps.Client) -> list[embedps.Table]:
    return [table for name, table in client.tables().items() if name in TABLES]


def push(client: embedps.Client, batch: int, *, numbered: bool = True) -> None:
    step = {table: (IDS[:50], gradients(batch)) for table in tables(client)}
    client.push_many(step, batch=batch if numbered else None).result()


def pull(client: embedps.Client, moment: str) -> dict[str, Rows]:
    return {f"{table.name} {moment}": table.pull(IDS) for table in tables(client)}


def make_model(client: embedps.Client) -> dict[str, Any]:
    """With an optimizer that has taken a step, so that it has state to load into."""
    import torch

    table = client.table("torch", 4, optimizer=embedps.Adagrad(lr=0.1), init=embedps.Uniform(-1, 1))
    model = torch.nn.Sequential(embedps.torch.Embedding(table), torch.nn.Linear(4, 1))
    state = {"model": model, "optimizer": torch.optim.Adam(model.parameters(), lr=0.01)}
    embedps.torch.attach(state["optimizer"])
    train(client, state)
    return state


def train(client: embedps.Client, state: dict[str, Any]) -> Rows:
    """Takes a step, and returns the outputs from before it."""
    import torch

    outputs = state["model"](torch.arange(20))
    state["optimizer"].zero_grad()
    outputs.square().sum().backward()
    state["optimizer"].step()
    client.flush()
    return np.array(outputs.tolist(), np.float32)


class Job:
    """A model that numbers its steps, and keeps them with `Checkpoints`."""

    def __init__(self, client: embedps.Client, folder: Path) -> None:
        import torch

        table = client.table(JOB, 4, optimizer=embedps.Adam(lr=0.1), init=embedps.Uniform(-1, 1))
        self.client = client
        self.model = torch.nn.Sequential(embedps.torch.Embedding(table), torch.nn.Linear(4, 1))
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=0.01)
        self.checkpoints = embedps.torch.Checkpoints(folder, client, self.model, self.optimizer)

    def train(self, first: int) -> Rows:
        """Takes two steps, and returns their outputs. The second shows both optimizers' state."""
        outputs = []
        for step in first, first + 1:
            with self.client.batch(step):
                outputs.append(train(self.client, {"model": self.model, "optimizer": self.optimizer}))
        return np.array(outputs)


def run_job(cluster: Cluster, folder: Path) -> dict[str, Rows]:
    """Returns the outputs that followed each checkpoint but the last."""
    outputs = {}
    with embedps.connect(cluster.address, writer=JOB) as client:
        job = Job(client, folder)
        first = job.checkpoints.resume()
        for step in JOB_STEPS:
            outputs[f"job from {first}"] = job.train(first)
            job.checkpoints.save(first := step)
    return outputs


def back_up(cluster: Cluster, series: Path) -> None:
    cluster.run("snapshot", str(series), "--keep", "3", *["--incremental"] * HAS_LEVEL_3)


def at_ports(first: int, folders: Path | None = None) -> Callable[[Node], None]:
    """A folder belongs to one address."""
    ports = itertools.count(first)

    def prepare(node: Node) -> None:
        node.address = f"127.0.0.1:{(port := next(ports))}"
        if folders:
            shutil.copytree(folders / str(port), node.data)

    return prepare


def fill_the_log(cluster: Cluster, client: embedps.Client) -> None:
    """Until each replica of the two shards and the catalog has a checkpoint."""
    filler = client.table("filler", 256)
    while any(len(list(node.data.glob("checkpoints/*"))) < 3 for node in cluster.nodes):
        filler.push(np.arange(200), np.zeros((200, 256), np.float32)).result()
    client.drop_table("filler")


def write(sample: Path, trained: Cluster, copies: Cluster) -> None:
    with embedps.connect(trained.address, writer=WRITER) as client, trained.connect() as other:
        for name, definition in TABLES.items():
            client.table(name, 4, **{"init": embedps.Uniform(-1, 1), **definition})
        for batch in range(1, BATCHES + 1):
            push(client, batch)
            if batch == BATCHES // 2:
                change_tables(trained, EARLY)
                fill_the_log(trained, other)
                trained.run("split", "--shards", "3")
        change_tables(trained, LATE)
        back_up(trained, sample / "backups")
        other.table("adam").set_lr(0.03)
        for name in TABLES:
            other.table(name).delete(IDS[:10]).result()
        back_up(trained, sample / "backups")
        expected = run_job(trained, sample / JOB) if HAS_LEVEL_3 else {}
        state = make_model(other)
        train(other, state)
        embedps.torch.save(state, sample / "checkpoint", other, metadata={"step": 2}).result()
        other.snapshot(sample / "snapshot", metadata={"batch": BATCHES}).result()
        back_up(trained, sample / "backups")
        expected |= pull(other, "stored")
        (sample / "writers.json").write_text(json.dumps(other.writers()))
        names = list(other.tables())
    for name in names:
        trained.run("export", name, str(sample / "exports" / name))

    follow = [PROGRAM, "follow", "--from", trained.address, "--to", copies.address, *FOLLOWED]
    with subprocess.Popen(follow) as follower, copies.connect() as client:
        for name in FOLLOWED:
            await_rows(client, name, expected[f"{name} stored"])
        follower.terminate()
    copies.nodes[0].stop()
    for node in [*trained.nodes, *copies.nodes]:
        node.power_off()
        shutil.copytree(node.data, sample / node.address.partition(":")[2])

    trained.start()
    trained.wait_healthy()
    if HAS_LEVEL_3:
        with embedps.connect(trained.address, writer=JOB) as client:
            job = Job(client, shutil.copytree(sample / JOB, trained.folder / JOB))
            expected[f"job from {JOB_STEPS[-1]}"] = job.train(job.checkpoints.resume())
    with trained.connect() as client:
        state = make_model(client)
        embedps.torch.load(state, sample / "checkpoint", client)
        expected |= {"outputs stored": train(client, state), "outputs next": train(client, state)}
    with trained.connect() as client:
        push(client, BATCHES + 1, numbered=False)
        np.savez(sample / "expected.npz", allow_pickle=False, **expected, **pull(client, "next"))


def await_rows(client: embedps.Client, name: str, rows: Rows) -> None:
    eventually(
        lambda: name in client.tables() and (client.table(name).pull(IDS) == rows).all(), f"{name}'s rows"
    )


def main() -> None:
    trained = Cluster(3, serve_arguments=["--log-limit", "16MiB"], prepare=at_ports(TRAINED))
    copies = Cluster(1, prepare=at_ports(COPIES))
    trained.start()
    copies.start()
    trained.init(shards=2)
    copies.init("--durability", "memory", shards=3, replicas=1)
    with tempfile.TemporaryDirectory() as sample:
        write(Path(sample), trained, copies)
        shutil.make_archive(sys.argv[1], "xztar", sample)
    trained.close()
    copies.close()


if __name__ == "__main__":
    main()
