"""Two modules share a table, and a wrapping optimizer raises between their inner steps."""

from contextlib import suppress

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

from embedps.torch import Embedding
from test_torch_inner_steps import InTurn, refuse
from torch_loops import IDS, saved, sums


def test_a_batch_is_whole_after_its_replay(cluster: Cluster, name: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        optimizer = InTurn(towers := [Embedding(sums(client, name)) for _ in range(2)])
        hook = optimizer.parts[1].register_step_pre_hook(refuse)
        for _ in range(3):
            if client.resume(*(it.table for it in towers)) > 0:
                break
            with client.batch(0), suppress(FloatingPointError, ValueError):
                optimizer.zero_grad()
                (towers[0](IDS) + towers[1](IDS + 1)).sum().backward()
                optimizer.step()
                client.flush(PATIENCE_S)
            hook.remove()
        assert (saved(client, towers[0]), saved(client, towers[1], 8)) == (-1, -1)
