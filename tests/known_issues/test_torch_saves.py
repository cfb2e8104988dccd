"""`embedps.torch.load` must not take back rows that it has no business with, nor half of a checkpoint."""

import subprocess
import sys
import warnings
from contextlib import suppress
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, ROOT, Cluster, StartCluster

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, load, save
from test_torchrun_example import run
from torch_loops import saved, step, sums


@pytest.mark.open_bug("Some PyTorch jobs cannot restart", always=False)
@pytest.mark.parametrize("workers", [2, 1], ids=["control", "fewer workers"])
def test_the_examples_advice_to_roll_back_helps(
    start_cluster: StartCluster,
    tmp_path: Path,
    capfd: pytest.CaptureFixture[str],
    workers: int,
) -> None:
    """The job may refuse another number of workers, but not after it has undone saved pushes."""

    def again(*options: str) -> int:
        torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        job = [f"--nproc-per-node={workers}", ROOT / "examples/torchrun/job.py", tmp_path, "--steps=5"]
        environment = {**cluster.environment, "GLOO_SOCKET_IFNAME": "lo"}
        return subprocess.run([*torchrun, *job, *options], env=environment).returncode

    cluster = start_cluster(1, replicas=1)
    assert run(cluster, tmp_path, "--steps=5")[0] == 0
    if again() != 0 and "restore them with --roll-back" in capfd.readouterr().err:
        assert again("--roll-back") == 0, "the job has rolled the rows back as it advised, and refuses again"


@pytest.mark.open_bug("During a replay, `embedps.torch.save` has the rows of a later step", always=False)
@pytest.mark.parametrize("reached", [2, 5], ids=["control", "the rows are ahead"])
def test_a_save_during_a_replay_is_of_one_step_or_says_otherwise(
    cluster: Cluster, name: str, tmp_path: Path, reached: int
) -> None:
    """A writer's first life has `reached` a step. Its second replays, and saves after step 3."""
    for life, steps in enumerate([reached, 3]):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            module = Embedding(sums(client, name))
            optimizer = torch.optim.SGD(module.parameters(), 1.0)
            client.resume(module.table, timeout=PATIENCE_S)
            for number in range(steps):
                with client.batch(number):
                    step(optimizer, module)
            if life == 0:
                continue
            with warnings.catch_warnings(record=True) as heard, suppress(embedps.SnapshotError, ValueError):
                warnings.simplefilter("always")
                save({"model": module}, tmp_path, client).result(PATIENCE_S)
                load({"model": module}, tmp_path, client)
                is_told = any(name in str(it.message) for it in heard)
                assert is_told or saved(client, module) == -3, "the checkpoint has the rows of a later step"
