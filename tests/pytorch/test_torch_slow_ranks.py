"""Ranks wait for a slow one beyond their process group's timeout, but not for a dead one."""

import os
from contextlib import contextmanager
from datetime import timedelta

import pytest

import embedps
from cluster import PATIENCE_S
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import distributed
from torch.distributed.checkpoint import FileSystemReader, FileSystemWriter

from embedps import _snapshots
from embedps.torch import _arrivals
from embedps.torch._ranks import Ranks
from jobs import Job
from torch_loops import on_two_ranks

TIMEOUT_S = 3


@contextmanager
def slow(owner, name, is_slow):
    def call(*args):
        elapse(TIMEOUT_S + 1, "more than the group's timeout")
        return function(*args)

    function = getattr(owner, name)
    with pytest.MonkeyPatch.context() as patch:
        if is_slow:
            patch.setattr(owner, name, call)
        yield


def be_slow(rank, address, name, folder):
    # Only the signs of life can then keep the other rank waiting.
    _arrivals._BEAT_S, _arrivals._SILENCE_S = 0.05, 0.5
    with embedps.connect(address, PATIENCE_S) as client:
        job = Job(client, name, folder)
        job.train(job.checkpoints.resume(), 1)
        distributed.barrier()
        group = distributed.new_group(timeout=timedelta(seconds=TIMEOUT_S))
        job.checkpoints = embedps.torch.Checkpoints(folder, client, job.model, process_group=group)
        with slow(FileSystemWriter, "write_data", rank == 1):
            job.checkpoints.save(1)
        job.train(1, 2)
        with slow(FileSystemReader, "read_data", rank == 1), slow(_snapshots, "restore", rank == 0):
            assert job.checkpoints.roll_back() == 1
        job.assert_rows(range(1))


def test_ranks_wait_for_one_that_writes_reads_or_restores_slowly(cluster, name, tmp_path):
    on_two_ranks(be_slow, tmp_path, cluster.address, name, tmp_path / "job")


def die(rank):
    _arrivals._BEAT_S, _arrivals._SILENCE_S = 0.05, 0.5
    with pytest.raises(RuntimeError):
        (ranks := Ranks(None)).together(lambda: ranks.together(lambda: rank == 1 and os._exit(0)))


def test_no_rank_waits_for_a_dead_one(tmp_path):
    on_two_ranks(die, tmp_path)


def test_objects_are_gathered_on_the_gpu_that_has_the_ranks_tensors(monkeypatch):
    """The GPUs are mocks."""

    @contextmanager
    def device(index):
        current.append(index)
        yield
        current.pop()

    current, used, ranks = [0], [], Ranks(None)
    mocks = {"is_initialized": lambda: True, "device_count": lambda: 4, "device": device}
    for key, it in (mocks | {"memory_allocated": lambda index: 512 * (index == 2)}).items():
        monkeypatch.setattr(torch.cuda, key, it)
    monkeypatch.setattr(distributed, "all_gather_object", lambda *_, group: used.append(current[-1]))
    ranks.count = 4
    ranks.gather(None)
    assert (used, current) == ([2], [0])
