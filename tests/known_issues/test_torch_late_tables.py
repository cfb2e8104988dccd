"""Tables that wait for a later step."""

from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

from torch import nn

from embedps.torch import save
from torch_loops import IDS, pushing, sums


@pytest.mark.open_bug("`save` can stay refused after a replay")
def test_a_save_works_after_a_replay_that_begins_with_a_rare_table(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    for steps, rare in (3, 2), (10, 0):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(2))
            for number in range(steps):
                with client.batch(number):
                    model[number == rare](IDS).backward()
            save({"model": model}, tmp_path / str(steps), client).result(PATIENCE_S)
