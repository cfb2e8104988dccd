"""Loops that try again after an outage, or start again after a kill, must train on each batch once."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding
from torch_loops import new_scaler, pushing, sums


@pytest.mark.open_bug("Some PyTorch jobs cannot restart", always=False)
@pytest.mark.parametrize("fused", [False, True], ids=["control", "fused"])
def test_a_restarted_writer_gets_past_a_step_that_a_fused_optimizer_skips(
    start_cluster: StartCluster, fused: bool
) -> None:
    """A writer has died with batch 1 on some shards only. In later lives that step overflows."""
    cluster, ids = start_cluster(3, shards=6, replicas=1), torch.arange(100)
    first = embedps.connect(cluster.address, PATIENCE_S, writer="w")
    module = pushing(sums(first, "t"))
    with first.batch(0):
        module(ids).sum().backward()
    first.flush(PATIENCE_S)
    loss = module(ids).sum()
    cluster.nodes[2].kill()
    with first.batch(1):
        loss.backward()
    with pytest.raises(embedps.PushError):
        first.close(2)
    cluster.nodes[2].start()

    def life() -> int | str:
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
            module, scaler = Embedding(client.table("t")), new_scaler()
            optimizer = torch.optim.AdamW(module.parameters(), fused=fused)
            try:
                for batch in range(client.resume(module.table, timeout=PATIENCE_S), 5):
                    optimizer.zero_grad()
                    with client.batch(batch):
                        scaler.scale(module(ids).half().sum().float()).backward()
                        scaler.step(optimizer)
                    scaler.update()
                client.flush(PATIENCE_S)
            except (embedps.PushError, ValueError) as error:
                client.resume(module.table, timeout=PATIENCE_S)
                return str(error)
            finally:
                scaler._scale = None
            return client.resume(module.table, timeout=PATIENCE_S)

    assert [life(), life()] == [5, 5], "no life of the writer gets past the step that was skipped"
