"""A writer's save is refused exactly while its rows are ahead of its dense layers."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

from torch import nn

from embedps.torch import keep_rows, load, save
from torch_loops import IDS, pushing, saved, sums


def test_a_table_outside_the_checkpoint_does_not_hide_a_replay(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module, seen = pushing(sums(client, name)), sums(client, f"{name}-seen")
        state = {"model": module}
        for number in range(3):
            with client.batch(number):
                module(IDS).backward()
            seen.push([7], np.ones((1, 1), np.float32), batch=number)
            if number == 0:
                save(state, tmp_path / "first", client).result(PATIENCE_S)
        with keep_rows():
            load(state, tmp_path / "first", client)
        with suppress(embedps.SnapshotError):
            save(state, tmp_path / "second", client).result(PATIENCE_S)
            load(state, tmp_path / "second", client)
            assert saved(client, module) == -1, "the checkpoint has the rows of a later step"


def test_a_save_works_once_the_loop_is_past_every_batch(cluster: Cluster, name: str, tmp_path: Path) -> None:
    for steps, rare in (3, 2), (10, 1):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(steps):
                with client.batch(number):
                    sum(it(IDS) for it in model[: 1 + (number <= rare)]).backward()
            save({"model": model}, tmp_path / str(steps), client).result(PATIENCE_S)


def test_a_table_with_its_own_numbers_does_not_hide_a_replay(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    for steps in 3, 1:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            slow, fast = (pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(5 * steps):
                if number % 5 == 0:
                    with client.batch(number // 5):
                        slow(IDS).backward()
                with client.batch(number):
                    fast(IDS).backward()
            if steps == 1:
                with pytest.raises(embedps.SnapshotError, match="until the replay is past"):
                    save({"model": slow}, tmp_path, client).result(PATIENCE_S)


def test_a_save_works_after_a_replay_of_tables_that_share_no_batch(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    for steps, rare in (3, 2), (10, 1):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(steps):
                with client.batch(number):
                    model[number == rare](IDS).backward()
            save({"model": model}, tmp_path / str(steps), client).result(PATIENCE_S)


@pytest.mark.parametrize("stride", [1, 10])
def test_a_save_works_after_a_replay_that_begins_with_a_rare_table(
    cluster: Cluster, name: str, tmp_path: Path, stride: int
) -> None:
    for steps, rare in (3, 2), (10, 0):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(steps):
                with client.batch(number * stride):
                    model[number == rare](IDS).backward()
            save({"model": model}, tmp_path / str(steps), client).result(PATIENCE_S)


def test_an_empty_push_tells_that_a_table_is_past_its_replay(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    for steps, rare in (3, 2), (10, 0):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(steps):
                with client.batch(number):
                    model[number == rare](IDS).backward()
            if rare == 0:
                model[1].table.push([], np.zeros((0, 1), np.float32), batch=steps - 1)
                save({"model": model}, tmp_path, client).result(PATIENCE_S)
