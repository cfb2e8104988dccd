"""Tables that wait for a later step."""

from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

from torch import nn

from embedps.torch import Embedding, save
from test_torch_inner_steps import InTurn, refuse
from torch_loops import IDS, pushing, saved, sums


@pytest.mark.open_bug("A wrapping optimizer that raises can hold back a shared table's update")
def test_a_flush_has_the_inner_step_before_one_that_raised(client: embedps.Client, name: str) -> None:
    optimizer = InTurn(towers := [Embedding(sums(client, name)) for _ in range(2)])
    optimizer.parts[1].register_step_pre_hook(refuse)
    (towers[0](IDS) + towers[1](IDS)).sum().backward()
    with pytest.raises(FloatingPointError):
        optimizer.step()
    assert saved(client, towers[0]) == -1


@pytest.mark.open_bug("`save` can stay refused after a replay")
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
