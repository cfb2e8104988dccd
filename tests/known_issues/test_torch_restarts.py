"""PyTorch jobs that restart after their table was converted or altered."""

import pytest
import torch
from torch.distributed.optim import _apply_optimizer_in_backward

import embedps
import embedps.torch
from cluster import Cluster


@pytest.mark.open_bug("Some PyTorch jobs cannot restart", always=False)
@pytest.mark.parametrize("setting", [["--lr", "0.05"], ["--wire", "bfloat16"]], ids=["lr", "control-wire"])
def test_a_job_with_an_optimizer_in_backward_restarts_after_an_alter(
    cluster: Cluster, name: str, setting: list[str]
) -> None:
    """The unchanged job is refused at its next start."""

    def job() -> None:
        with cluster.connect() as client:
            table = client.table(name, 2, optimizer=embedps.SGD(lr=0.1), init=embedps.Normal())
            module = embedps.torch.Embedding(table)
            _apply_optimizer_in_backward(torch.optim.SGD, module.parameters(), {"lr": 0.1})
            module(torch.tensor([7])).sum().backward()

    job()
    cluster.run("tables", "alter", name, *setting)
    try:
        job()
    except ValueError as error:
        pytest.fail(f"a worker cannot restart with the old definition: {error}")
