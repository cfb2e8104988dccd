"""No checkpoint has rows of a later step than its dense layers, however a writer has restarted."""

from contextlib import nullcontext, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster

pytest.importorskip("torch")

import torch

from embedps.torch import keep_rows, load, save
from torch_loops import IDS, pushing, saved, sums


@pytest.mark.parametrize(("resumes", "steps"), [(False, 1), (True, 0)], ids=["no resume", "no step"])
def test_a_save_during_a_replay_is_of_one_step_or_raises(
    cluster: Cluster, name: str, tmp_path: Path, resumes: bool, steps: int
) -> None:
    for is_replay in False, True:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            module = pushing(sums(client, name))
            if resumes:
                client.resume(module.table, timeout=PATIENCE_S)
            for number in range(steps if is_replay else 3):
                with client.batch(number):
                    module(IDS).backward()
            if is_replay:
                with suppress(embedps.SnapshotError):
                    save({"model": module}, tmp_path, client).result(PATIENCE_S)
                    load({"model": module}, tmp_path, client)
                    assert saved(client, module) == -steps, "the checkpoint has the rows of a later step"


def test_a_save_after_resume_is_of_one_step_or_raises(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, ids = start_cluster(3, shards=6, replicas=1), torch.arange(100)
    first = embedps.connect(cluster.address, PATIENCE_S, writer="w")
    module = pushing(sums(first, "t"))
    for number, loss in enumerate([module(ids).sum() for _ in range(3)]):
        if number == 1:
            first.flush(PATIENCE_S)
            cluster.nodes[2].kill()
        with first.batch(number):
            loss.backward()
    with suppress(embedps.PushError):
        first.close(2)
    cluster.nodes[2].start()

    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        state = {"model": (module := pushing(sums(client, "t")))}
        assert client.resume(module.table, timeout=PATIENCE_S) == 1
        for number in range(2):
            with client.batch(number):
                module(ids).sum().backward()
        with suppress(embedps.SnapshotError):
            save(state, tmp_path, client).result(PATIENCE_S)
            load(state, tmp_path, client)
            steps = set(-module.table.pull(ids, PATIENCE_S).ravel())
            assert steps == {2}, "the checkpoint of step 2 has rows of a later step"


@pytest.mark.parametrize("way_back", ["none", "load", "keep_rows", "restore"])
@pytest.mark.parametrize("later_steps", [0, 2])
def test_a_restarted_writer_can_save_once_both_halves_are_of_one_step(
    cluster: Cluster, name: str, tmp_path: Path, way_back: str, later_steps: int
) -> None:
    def train(numbers: range) -> None:
        for number in numbers:
            with client.batch(number):
                state["model"](IDS).backward()

    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        state = {"model": pushing(table := sums(client, name))}
        train(range(1))
        table.push([7], np.ones((1, 1), np.float32), batch=1)
        client.resume(table, timeout=PATIENCE_S)
        save(state, tmp_path / "first", client).result(PATIENCE_S)
        train(range(2, 2 + later_steps))
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        state = {"model": pushing(table := sums(client, name))}
        client.resume(table, timeout=PATIENCE_S)
        if way_back in ("load", "keep_rows"):
            with keep_rows() if way_back == "keep_rows" else nullcontext():
                load(state, tmp_path / "first", client)
        else:
            train(range(2))
        if way_back == "restore":
            client.restore(tmp_path / "first")
        is_ahead = later_steps and way_back in ("none", "keep_rows")
        with (
            pytest.raises(embedps.SnapshotError, match="until the replay is past")
            if is_ahead
            else nullcontext()
        ):
            save(state, tmp_path / "second", client).result(PATIENCE_S)
