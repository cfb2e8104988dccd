"""The example learns on real data what plain PyTorch learns."""

import subprocess
import sys
from pathlib import Path

import pytest

import embedps
from cluster import ROOT

pytest.importorskip("torch")

import torch

import model as click
from data import MovieLens


def test_one_worker_that_flushes_gets_the_weights_of_plain_pytorch(client: embedps.Client) -> None:
    torch.set_num_threads(1)
    data, remote = MovieLens(), click.embedps_embeddings(client, seed=0)
    local = click.PlainEmbeddings(click.pull_rows(remote, data.sizes))
    ours, plain = click.ClickModel(remote, seed=0), click.ClickModel(local, seed=0)
    for model, finish_step in ((ours, client.flush), (plain, local.step)):
        optimizer = torch.optim.Adam((ours if model is ours else plain.deep).parameters(), click.DENSE_LR)
        for batch in data.batches(seed=0, epochs=1, size=click.BATCH_SIZE):
            optimizer.zero_grad()
            click.loss(model, batch).backward()
            optimizer.step()
            finish_step()

    assert click.auc(ours, data.test) > 0.75
    torch.testing.assert_close(ours.deep.state_dict(), plain.deep.state_dict())
    expected = {feature: bag.weight.detach() for feature, bag in local.bags.items()}
    torch.testing.assert_close(click.pull_rows(remote, data.sizes), expected)


@pytest.mark.timeout(900)
@pytest.mark.heavy
def test_four_workers_reach_the_plain_auc_while_a_server_is_killed(tmp_path: Path) -> None:
    pytest.importorskip("matplotlib")
    compare = [sys.executable, str(ROOT / "examples/movielens/compare.py")]
    output = subprocess.check_output(
        [*compare, "--seeds", "1", "--plot", str(tmp_path / "plot.png")], text=True
    )
    assert "killed the server" in output
    assert (tmp_path / "plot.png").exists()
