"""A job that restarts is as good on new data as before. A replay that would damage it raises."""

from contextlib import nullcontext

import numpy as np
import pytest

import embedps

torch = pytest.importorskip("torch")
from torch import nn  # noqa: E402
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict  # noqa: E402

ALLOWED = 32
SAVED, CRASHED, FIELDS, BATCH = 100, 300, 8, 256


def clicks(step: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Noisy labels, one useful field, and a long tail of IDs, as in any log of clicks."""
    dice = np.random.default_rng(step)
    ids = dice.zipf(1.15, (BATCH, FIELDS)) % 100_000
    ids[:, 0] %= 10
    labels = dice.random(BATCH) < np.where(ids[:, 0] % 2, 0.8, 0.2)
    return torch.tensor(ids + np.arange(FIELDS) * 10**6), torch.tensor(labels).float()


class Job:
    def __init__(self, client: embedps.Client, name: str) -> None:
        torch.manual_seed(0)
        adagrad = embedps.RowwiseAdagrad(lr=0.05)
        self.client = client
        self.table = client.table(name, 16, optimizer=adagrad, init=embedps.Normal(0, 0.01), seed=1)
        layers = [nn.Flatten(), nn.Linear(16 * FIELDS, 64), nn.ReLU(), nn.Linear(64, 1)]
        self.model = nn.Sequential(embedps.torch.Embedding(self.table), *layers)
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=2e-3)

    def state_dict(self) -> dict:
        model, optimizer = get_state_dict(self.model, self.optimizer)
        return {"model_state_dict": model, "optim_state_dict": optimizer}

    def load_state_dict(self, state: dict) -> None:
        set_state_dict(self.model, self.optimizer, **state)

    def train(self, start: int, end: int, replay: bool = False, stride: int = 1) -> None:
        for step in range(start, end):
            ids, labels = clicks(step)
            self.optimizer.zero_grad()
            loss = nn.functional.binary_cross_entropy_with_logits(self.model(ids).squeeze(1), labels)
            loss.backward()
            with self.client.batch(step * stride, replay=replay):
                self.optimizer.step()
        self.client.flush()

    def loss_on_new_data(self) -> float:
        ids, labels = map(torch.cat, zip(*map(clicks, range(10**6, 10**6 + 10)), strict=True))
        with torch.no_grad():
            return nn.functional.binary_cross_entropy_with_logits(self.model(ids).squeeze(1), labels).item()


def crash(cluster, name, folder, stride=1):
    """Returns the loss on new data just before."""
    with embedps.connect(cluster.address, writer=name) as client:
        job = Job(client, name)
        job.train(client.resume(job.table), SAVED, stride=stride)
        embedps.torch.save({"job": job}, folder, client).result()
        job.train(SAVED, CRASHED, stride=stride)
        return job.loss_on_new_data()


def restart(client, name, folder, keeps_rows=True):
    job = Job(client, name)
    with embedps.torch.keep_rows() if keeps_rows else nullcontext():
        embedps.torch.load({"job": job}, folder, client)
    return job


@pytest.mark.parametrize("how", ["going on", "rolling back", "the longest replay"])
def test_a_restart_leaves_the_model_as_good(cluster, name, tmp_path, how):
    before = crash(cluster, name, tmp_path)
    with embedps.connect(cluster.address, writer=name) as client:
        job = restart(client, name, tmp_path, keeps_rows=how != "rolling back")
        position = client.resume(job.table)
        assert position == (SAVED if how == "rolling back" else CRASHED)
        job.train(position - ALLOWED if how == "the longest replay" else position, CRASHED)
        assert job.loss_on_new_data() < 1.1 * before


@pytest.mark.parametrize(("resumes", "stride"), [(True, 1), (False, 1), (True, 1000)])
def test_a_long_replay_raises_before_it_has_done_harm(cluster, name, tmp_path, resumes, stride):
    before = crash(cluster, name, tmp_path, stride)
    with embedps.connect(cluster.address, writer=name) as client:
        job = restart(client, name, tmp_path)
        if resumes:
            client.resume(job.table)
        job.train(SAVED, SAVED + ALLOWED, stride=stride)
        dense = job.model[-1].weight.clone()
        with pytest.raises(ValueError, match=f"have had batch {(SAVED + ALLOWED) * stride} .*replay=True"):
            job.train(SAVED + ALLOWED, CRASHED, stride=stride)
        assert torch.equal(job.model[-1].weight, dense)
        assert job.loss_on_new_data() < 1.1 * before


def test_a_long_replay_that_is_asked_for_leaves_the_rows_and_damages_the_dense_layers(
    cluster, name, tmp_path
):
    before = crash(cluster, name, tmp_path)
    with embedps.connect(cluster.address, writer=name) as client:
        job = restart(client, name, tmp_path)
        rows = job.table.pull(range(10))
        job.train(SAVED, CRASHED, replay=True)
        assert (job.table.pull(range(10)) == rows).all()
        assert job.loss_on_new_data() > 1.2 * before


def test_asking_for_the_position_does_not_lengthen_a_replay(cluster, name, tmp_path):
    crash(cluster, name, tmp_path)
    with embedps.connect(cluster.address, writer=name) as client:
        job = restart(client, name, tmp_path)
        with pytest.raises(ValueError, match=f"have had batch {SAVED + ALLOWED} "):
            for step in range(SAVED, CRASHED, 10):
                client.resume(job.table)
                job.train(step, step + 10)


def test_short_replays_do_not_add_up(cluster, name):
    with embedps.connect(cluster.address, writer=name) as client:
        job = Job(client, name)
        for position in range(0, 100, 25):
            assert client.resume(job.table) == position
            job.train(max(0, position - 20), position + 25)


@pytest.mark.parametrize("pulls", [False, True])
def test_a_long_replay_by_hand_raises_if_it_reads_the_rows(cluster, name, pulls):
    def train(is_asked_for):
        with embedps.connect(cluster.address, writer=name) as client:
            table = client.table(name, 1)
            for step in range(ALLOWED + 1):
                if pulls:
                    table.pull([7])
                with client.batch(step, replay=is_asked_for):
                    table.push([7], np.ones((1, 1), np.float32), batch=step)

    train(False)
    train(True)
    with pytest.raises(ValueError, match="seen its labels") if pulls else nullcontext():
        train(False)


def test_a_replay_by_hand_from_the_position_has_no_limit(cluster, name):
    for has_both in False, True:
        with embedps.connect(cluster.address, writer=name) as client:
            tables = [client.table(name + it, 1) for it in "ab"]
            for step in range(client.resume(*tables), ALLOWED + 1):
                gradient = [7], np.ones((1, 1), np.float32)
                client.pull_many(dict.fromkeys(tables, (7,)))
                client.push_many(dict.fromkeys(tables[: 1 + has_both], gradient), batch=step)
            client.flush()
            assert tables[0].pull([7]).item() == -ALLOWED - 1
