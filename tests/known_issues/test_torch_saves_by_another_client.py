"""`embedps.torch.save` is given another client of the cluster than the one that the model pushes through."""

import time
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from proxies import Proxies
from proxies import proxies as proxies

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, load, save

DIM = 512


@pytest.mark.open_bug("`embedps.torch.save` can mix two steps", always=False)
@pytest.mark.parametrize("is_other", [False, True], ids=["control", "another client"])
def test_a_checkpoint_has_the_rows_of_its_step(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path, is_other: bool
) -> None:
    """A proxy delays the last step's push. To refuse the other client passes too."""
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with cluster.connect() as worker, cluster.connect() as other:
        table = worker.table("t", dim=DIM, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
        rows, dense = Embedding(table), torch.nn.Embedding.from_pretrained(torch.zeros(1, DIM), freeze=False)
        model, ids, saver = (
            torch.nn.ModuleList([rows, dense]),
            torch.tensor([0]),
            other if is_other else worker,
        )
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        # The first save spends seconds on imports.
        save({"model": model}, tmp_path / "0", worker).result(PATIENCE_S)
        delays_s = [3]
        proxies.on_request = lambda data: time.sleep(
            delays_s.pop() if delays_s and len(data) > 4 * DIM else 0
        )
        (rows(ids) + dense(ids)).sum().backward()
        optimizer.step()
        try:
            save({"model": model}, tmp_path / "1", saver).result(PATIENCE_S)
        except ValueError:
            assert is_other
            return
        worker.flush(PATIENCE_S)
        load({"model": model}, tmp_path / "1", worker)
        steps = -table.pull([0])[0, 0].item(), -dense.weight[0, 0].item()
        assert steps == (1, 1), "the rows and the dense layers are of different steps"
