"""A batch that was read ahead before a roll-back counts once. Batch n adds 1 to row n."""

import pytest

import embedps

pytest.importorskip("torch")

import torch

from embedps.torch import Checkpoints, Embedding, TrainPipeline, prefetch
from torch_loops import sums


class Job(torch.nn.Module):
    """It has saved at step 2, and has trained 4 steps. Its stream can be moved."""

    def __init__(self, client, name, folder, reader):
        super().__init__()
        self.client, self.rows, self.reader = client, Embedding(sums(client, name)), reader
        self.optimizer = torch.optim.SGD(self.parameters(), 1.0)
        self.pipeline = TrainPipeline(self, self.optimizer, "cpu", ids=lambda ids: {self.rows: ids})
        self.checkpoints = Checkpoints(folder, client, self, self.optimizer)
        self.open(self.checkpoints.resume())
        self.take(range(2))
        self.checkpoints.save(2)
        self.take(range(2, 4))

    def forward(self, ids):
        return -self.rows(ids).sum(1), None

    def open(self, start):
        def read():
            while True:
                self.next += 1
                yield torch.tensor([self.next - 1])

        self.next = start
        self.batches = prefetch(read(), lambda ids: {self.rows: ids}) if self.reader == "prefetch" else read()

    def take(self, steps):
        for step in steps:
            with self.client.batch(step):
                if self.reader == "pipeline":
                    self.pipeline.progress(self.batches)
                else:
                    self.optimizer.zero_grad()
                    self(next(self.batches))[0].sum().backward()
                    self.optimizer.step()

    def counts(self):
        self.client.flush()
        return self.rows.table.pull(range(7)).ravel().tolist()


@pytest.fixture(params=["pipeline", "prefetch"])
def job(request, cluster, name, tmp_path):
    with embedps.connect(cluster.address, writer=name) as client:
        yield Job(client, name, tmp_path, request.param)


@pytest.mark.parametrize("call", ["roll_back", "resume"])
def test_a_new_iterator_replaces_what_was_read(job, call):
    job.client.flush()
    job.open(start := getattr(job.checkpoints, call)())
    job.take(range(start, 6))
    assert job.counts() == [1] * 6 + [0]


def test_an_iterator_that_was_moved_back_is_refused(job):
    job.next = job.checkpoints.roll_back()
    with pytest.raises(RuntimeError, match="read ahead"):
        job.take([2])
    job.open(2)
    job.take(range(2, 6))
    assert job.counts() == [1] * 6 + [0]


def test_an_iterator_may_go_on_past_the_bad_steps(job):
    job.checkpoints.roll_back()
    job.take(range(4, 6))
    assert job.counts() == [1, 1, 0, 0, 1, 1, 0]
