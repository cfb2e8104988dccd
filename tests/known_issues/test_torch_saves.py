"""`embedps.torch.save` learns of a replay only from `resume`, and from a step after it."""

from contextlib import suppress
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

from embedps.torch import load, save
from torch_loops import IDS, pushing, saved, sums


@pytest.mark.open_bug("During a replay, `embedps.torch.save` has the rows of a later step")
@pytest.mark.parametrize(
    ("resumes", "steps"), [(True, 1), (False, 1), (True, 0)], ids=["control", "no resume", "no step"]
)
def test_a_save_during_a_replay_is_of_one_step_or_raises(
    cluster: Cluster, name: str, tmp_path: Path, resumes: bool, steps: int
) -> None:
    for is_replay in False, True:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            module = pushing(sums(client, name))
            if resumes:
                client.resume(module.table, timeout=PATIENCE_S)
            for number in range(steps if is_replay else 3):
                with client.batch(number):
                    module(IDS).backward()
            if is_replay:
                with suppress(embedps.SnapshotError):
                    save({"model": module}, tmp_path, client).result(PATIENCE_S)
                    load({"model": module}, tmp_path, client)
                    assert saved(client, module) == -steps, "the checkpoint has the rows of a later step"
