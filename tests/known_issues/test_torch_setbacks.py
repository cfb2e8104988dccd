"""Loops that try again after an outage, or start again after a kill, must train on each batch once."""

import time
import warnings

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding, prefetch
from test_rollbacks import reboot_onto, save
from torch_loops import IDS, new_scaler, pushing, saved, sums


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("way", ["control", "dense layers first", "two towers"])
def test_a_combined_step_that_raises_can_be_repeated(start_cluster: StartCluster, way: str) -> None:
    """In the control the combined optimizer has one part. The push of `rows` finds no room."""
    pytest.importorskip("torchrec")
    from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper

    cluster = start_cluster(3, shards=1)
    with cluster.connect() as client:
        rows, other = (Embedding(sums(client, it), timeout=3) for it in ("rows", "other"))
        dense = nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False)
        first = other if way == "two towers" else dense
        parts = [nn.ModuleList([first, rows])] if way == "control" else [first, rows]
        optimizer = CombinedOptimizer(
            [
                (str(nth), KeyedOptimizerWrapper(dict(it.named_parameters()), lambda given: SGD(given, 1.0)))
                for nth, it in enumerate(parts)
            ]
        )
        # Sixteen steps fill the window of `rows`, as beside disks that hang, where pulls go on.
        losses = [rows(IDS) for _ in range(16)] + [rows(IDS) + first(IDS)]
        for node in cluster.nodes[:2]:
            node.pause()
        try:
            for loss in losses:
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
            has_raised = False
        except embedps.ShardUnavailable:
            has_raised = True
        assert loss is losses[-1]
        for node in cluster.nodes[:2]:
            node.resume()
        client.flush(PATIENCE_S)
        if has_raised:
            optimizer.step()
        assert saved(client, rows) == -17
        assert first(IDS).item() == -1, "the second try of step() has applied a gradient twice"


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


@pytest.mark.open_bug("A lost push can go unreported", always=False)
@pytest.mark.parametrize("way", ["control: without prefetch", "control: only a warning", "prefetch"])
def test_a_job_that_wants_an_error_for_lost_pushes_gets_one(start_cluster: StartCluster, way: str) -> None:
    """The job is between two epochs while the disks go back."""
    cluster = start_cluster(3, shards=1)
    with cluster.connect() as client:
        module = pushing(sums(client, "t"))
        module(IDS).backward()
        client.flush(PATIENCE_S)
        disks = save(cluster.nodes)
        (100 * module(IDS)).backward()
        assert saved(client, module) == -101
        reboot_onto(disks)
        cluster.run("recover", "--force", "all", "--yes")
        cluster.wait_healthy()

        batches = [IDS.clone() for _ in range(3)]
        with warnings.catch_warnings(record=True) as heard:
            warnings.simplefilter("always" if "warning" in way else "error", embedps.PushesLost)
            try:
                for ids in batches if "without" in way else prefetch(batches, lambda it: {module: it}):
                    # The pull ends before its lookup, as it should.
                    time.sleep(2)
                    module(ids).backward()
                row = saved(client, module)
            except embedps.PushesLost:
                return
        told = [it for it in heard if it.category is embedps.PushesLost]
        assert told, f"the row went from -101 to {row}, and the job was never told"
