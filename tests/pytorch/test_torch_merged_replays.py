"""A replay in which the ranks would divide the rows in another way is refused, and any other is exact."""

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import distributed

from embedps.torch import Embedding, attach
from torch_loops import on_two_ranks, sums

IDS = torch.arange(50)


def live(rank, address, name, merges, numbers):
    """Batch n of rank r lowers each row by (r + 1) * 10**n."""
    with embedps.connect(address, PATIENCE_S, writer=f"{name}-{rank}") as client:
        module = Embedding(sums(client, name), gradient_scale=1)
        optimizer = attach(torch.optim.SGD(module.parameters(), 1.0), merge_ranks=merges)
        for number in numbers:
            optimizer.zero_grad()
            ((rank + 1) * 10**number * module(IDS)).sum().backward()
            with client.batch(number):
                optimizer.step()


def assert_rows(address, name, total):
    distributed.barrier()
    with embedps.connect(address, PATIENCE_S) as client:
        assert set(client.table(name).changes().rows.ravel()) == {-total}
    distributed.barrier()


def crash_and_change(rank, address, name):
    for merges in False, True:
        own = rank, address, f"{name}-{merges}"
        live(*own, merges, range(1))
        with pytest.MonkeyPatch.context() as patch:
            if rank == 1:
                patch.setattr("embedps.torch._pushing._Push._send", lambda *_: None)
            live(*own, merges, [1])
        distributed.barrier()
        with pytest.raises(
            (ValueError, embedps.SnapshotError), match="merge_ranks or the ranks have changed"
        ):
            live(*own, not merges, [1])
        distributed.barrier()
        live(*own, merges, [1, 2])
        assert_rows(*own[1:], 333)
        live(*own, not merges, [3])
        assert_rows(*own[1:], 3333)
    live(rank, address, name, True, range(2))


def test_merge_ranks_and_the_ranks_change_only_after_a_clean_stop(cluster, name, tmp_path):
    on_two_ranks(crash_and_change, tmp_path, cluster.address, name)
    with pytest.raises(ValueError, match="merge_ranks or the ranks have changed"):
        live(0, cluster.address, name, True, [1])
    live(0, cluster.address, name, True, [2])
