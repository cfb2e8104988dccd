"""A batch that was read ahead before a roll-back counts once. Batch n adds 1 to row n."""

from contextlib import nullcontext

import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch.utils.data import DataLoader

from embedps.torch import Checkpoints, Embedding, TrainPipeline, prefetch
from torch_loops import sums


class Job(torch.nn.Module):
    """It has saved at step 2, and has trained up to `end`. Its stream can be moved."""

    def __init__(self, client, name, folder, reader, end=4, depth=1):
        super().__init__()
        self.client, self.rows, self.reader = client, Embedding(sums(client, name)), reader
        self.optimizer = torch.optim.SGD(self.parameters(), 1.0)
        self.options = {"ids": lambda ids: {self.rows: ids}, "depth": depth}
        self.pipeline = TrainPipeline(self, self.optimizer, "cpu", **self.options)
        self.checkpoints = Checkpoints(folder, client, self, self.optimizer)
        self.open(self.checkpoints.resume())
        self.take(range(2))
        self.checkpoints.save(2)
        self.take(range(2, end))

    def forward(self, ids):
        return -self.rows(ids).sum(1), None

    def open(self, start):
        def read():
            while True:
                self.next += 1
                yield torch.tensor([self.next - 1])

        self.next = start
        self.batches = prefetch(read(), **self.options) if self.reader == "prefetch" else read()

    def take(self, steps):
        for step in steps:
            with self.client.batch(step) if self.client._connection.batches.writer else nullcontext():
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


@pytest.mark.parametrize("reader", ["pipeline", "prefetch"])
@pytest.mark.parametrize(
    ("is_numbered", "end", "depth"), [(True, 4, 1), (True, 3, 1), (True, 2, 1), (True, 5, 4), (False, 4, 1)]
)
def test_an_iterator_that_was_moved_back_is_refused(cluster, name, tmp_path, reader, is_numbered, end, depth):
    with embedps.connect(cluster.address, writer=name if is_numbered else None) as client:
        job = Job(client, name, tmp_path, reader, end, depth)
        job.next = job.checkpoints.roll_back()
        with pytest.raises(RuntimeError, match="read ahead"):
            job.take([2])
        job.open(2)
        job.take(range(2, 6))
        assert job.counts() == [1] * 6 + [0]


def test_a_loader_with_persistent_workers_begins_again(client, name, tmp_path):
    """It gives the same iterator each time."""
    job, order = Job(client, name, tmp_path, "pipeline"), []
    loader = DataLoader(torch.arange(7), 1, sampler=order, num_workers=1, persistent_workers=True)
    for end in 4, 6:
        order[:] = range(job.checkpoints.roll_back(), 7)
        job.batches = iter(loader)
        job.take(range(2, end))
    assert job.counts() == [1] * 6 + [0]


def test_a_pipeline_knows_its_old_batches_after_an_error_of_the_loader(client, name, tmp_path):
    job = Job(client, name, tmp_path, "pipeline", depth=2)
    job.next = None
    with pytest.raises(TypeError):
        job.take([4])
    job.checkpoints.roll_back()
    with pytest.raises(RuntimeError, match="read ahead"):
        job.take([2])


def test_an_iterator_may_go_on_past_the_bad_steps(job):
    job.checkpoints.roll_back()
    job.take(range(4, 6))
    assert job.counts() == [1, 1, 0, 0, 1, 1, 0]


@pytest.mark.parametrize("is_numbered", [True, False])
@pytest.mark.parametrize("parts", [2, 4])
def test_a_stale_batch_is_refused_in_a_step_of_several(cluster, name, tmp_path, parts, is_numbered):
    """Batch n adds 1 to row n, and a step has `parts` batches."""
    with embedps.connect(cluster.address, writer=name if is_numbered else None) as client:
        rows = Embedding(sums(client, name))
        optimizer = torch.optim.SGD(rows.parameters(), 1.0)
        checkpoints, place = Checkpoints(tmp_path, client, rows, optimizer), [0]

        def read():
            while True:
                place[0] += 1
                yield torch.tensor([place[0] - 1])

        def train(steps):
            for step in steps:
                with client.batch(step) if is_numbered else nullcontext():
                    for _ in range(parts):
                        (-rows(next(batches)).sum()).backward()
                    optimizer.step()
                    optimizer.zero_grad()

        checkpoints.resume()
        batches = prefetch(read(), lambda ids: {rows: ids})
        train(range(2))
        checkpoints.save(2)
        train(range(2, 4))
        place[0] = checkpoints.roll_back() * parts
        with pytest.raises(RuntimeError, match="read ahead"):
            train(range(2, 3))
