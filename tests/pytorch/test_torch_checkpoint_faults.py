"""Checkpoints that fail, lack a table, or were tampered with."""

import hashlib
import json
import os
import pickle
import threading
import warnings
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path, PurePath
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.distributed.checkpoint.api import CheckpointException

from embedps import _snapshots
from embedps.torch import Embedding, load, save
from torch_loops import IDS, REFUSALS, on_two_ranks, pushing, saved, sums


@pytest.fixture
def counter(client: embedps.Client, name: str) -> Embedding:
    return pushing(sums(client, name))


class Faulty:
    """Dense state that calls `on_load` when it is loaded."""

    def __init__(self, on_load: Callable[[], Any] = tuple) -> None:
        self.on_load = on_load

    def state_dict(self) -> dict[str, Any]:
        return {"weight": torch.ones(1)}

    def load_state_dict(self, _: dict[str, Any]) -> None:
        self.on_load()


def test_a_save_that_failed_can_be_repeated(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path
) -> None:
    """Writing the dense half fails, as for a full disk or a killed job, and the rows are written meanwhile.
    The job comes to that step again. Saving it under the same name must work."""
    with pytest.raises((CheckpointException, embedps.SnapshotError)):
        save({"dense": {"cannot be pickled": threading.Lock()}}, tmp_path, client, tables=[name])
    eventually(lambda: all(it.name != "embedps-snapshot" for it in threading.enumerate()), "the rows")
    with pytest.raises(embedps.SnapshotError):
        load({"dense": Faulty()}, tmp_path, client)
    save({"dense": Faulty()}, tmp_path, client, tables=[name]).result(PATIENCE_S)
    load({"dense": Faulty()}, tmp_path, client)


def _fail_to_load(rank: int, address: str, name: str, path: Path) -> None:
    with embedps.connect(address) as client:
        save({"dense": Faulty()}, path / "step", client, tables=[name]).result(PATIENCE_S)
        distributed.barrier()
        with pytest.raises(Exception):  # noqa: B017
            load({"dense": Faulty(on_load=lambda: 1 / rank)}, path / "step", client)
        (path / f"raised-{rank}").touch()
        eventually(lambda: (path / f"raised-{1 - rank}").exists(), "load to raise on the other rank", 20)


@pytest.mark.usefixtures("counter")
def test_load_raises_on_all_ranks_if_one_fails(cluster: Cluster, name: str, tmp_path: Path) -> None:
    """One rank's `load_state_dict` raises, and that rank lives on, as to try an older checkpoint.
    The other rank's `load` must raise too, and not wait for it."""
    on_two_ranks(_fail_to_load, tmp_path, cluster.address, name, tmp_path)


@pytest.mark.parametrize("way", ["control", "left out of tables", "in another cluster"])
def test_load_takes_all_rows_of_the_model_back_or_says_so(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """One of a model's two tables is not in the snapshot. `load` takes the dense layers and the other
    table back. `save` or `load` must then raise or warn, since the model is of two steps."""
    cluster = start_cluster(1, replicas=1)
    second = start_cluster(1, replicas=1) if way == "in another cluster" else cluster
    with cluster.connect() as client, second.connect() as far:
        users = pushing(sums(client, "users"))
        videos_client = client if second is cluster else far
        videos = pushing(sums(videos_client, "videos"))
        model = nn.ModuleList([users, videos, nn.Linear(1, 1)])
        with warnings.catch_warnings(), suppress(UserWarning, embedps.SnapshotError, *REFUSALS):
            warnings.filterwarnings("error", ".*videos")
            tables = ["users"] if way == "left out of tables" else None
            save({"model": model}, tmp_path, client, tables=tables).result()
            (users(IDS) + videos(IDS)).backward()
            assert (saved(client, users), saved(videos_client, videos)) == (-1, -1)
            load({"model": model}, tmp_path, client)
            assert (saved(client, users), saved(videos_client, videos)) == (0, 0)


class _Creates:
    """Unpickling it creates a folder."""

    def __init__(self, path: Path) -> None:
        self.path = str(path)

    def __reduce__(self) -> Any:
        return os.makedirs, (self.path, 0o777, True)


def swap_metadata(folder: Path, code: bytes) -> None:
    (dense,) = folder.glob("dense-*")
    (dense / ".metadata").write_bytes(code)
    sums = json.loads((dense / "_sha256.json").read_text())
    (dense / "_sha256.json").write_text(json.dumps({**sums, ".metadata": hashlib.sha256(code).hexdigest()}))


def test_loading_a_checkpoint_runs_none_of_its_code(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Whoever can write to a checkpoint's folder swaps the metadata of its dense half, and its checksum.
    `load`, which holds the cluster's secret, must not run that."""
    folder, sign, state = tmp_path / "checkpoint", tmp_path / "code-has-run", {"weight": torch.ones(2)}
    with start_cluster(1, replicas=1).connect() as client:
        client.table("t", dim=2)
        save(state, folder, client, tables=["t"]).result(PATIENCE_S)
        swap_metadata(folder, pickle.dumps(_Creates(sign)))
        with suppress(Exception):
            load(state, folder, client)
    assert not sign.exists()


def test_a_value_that_is_no_plain_data_is_loaded_only_on_request(
    client: embedps.Client, counter: Embedding, tmp_path: Path
) -> None:
    folder, sign = tmp_path / "checkpoint", tmp_path / "code-has-run"
    with pytest.warns(UserWarning, match="load will refuse .*extra"):
        save({"rows": counter, "extra": _Creates(sign)}, folder, client).result(PATIENCE_S)
    counter(IDS).backward()
    with pytest.raises(embedps.SnapshotError, match=r"(?s)nothing was restored.*weights_only=False"):
        load({"rows": counter, "extra": 0}, folder, client)
    assert saved(client, counter) == -1 and not sign.exists()
    load({"rows": counter, "extra": 0}, folder, client, weights_only=False)
    assert saved(client, counter) == 0 and sign.exists()


def test_a_module_that_the_checkpoint_lacks_must_be_frozen(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path
) -> None:
    save({"model": nn.ModuleList([counter])}, tmp_path, client).result(PATIENCE_S)
    counter(IDS).backward()
    model = nn.ModuleList([counter, Embedding(client.table(f"{name}-added", 1))])
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*-added"):
        load({"model": model}, tmp_path, client)
    assert saved(client, counter) == -1
    model[1].requires_grad_(False)
    load({"model": model}, tmp_path, client)
    assert saved(client, counter) == 0


def test_a_save_is_repeated_beside_the_parts_of_a_job_that_was_killed(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path
) -> None:
    """Of two ranks, only the first had finished its part."""
    client.snapshot(tmp_path, ticket=client.cut({"step": 5}, tables=[name]), part=(0, 2)).result(PATIENCE_S)
    save({"rows": counter}, tmp_path, client, metadata={"step": 5}).result(PATIENCE_S)
    counter(IDS).backward()
    before = sorted(tmp_path.rglob("*"))
    with pytest.raises(embedps.SnapshotError, match="finished snapshot"):
        save({"rows": counter}, tmp_path, client, metadata={"step": 6})
    assert sorted(tmp_path.rglob("*")) == before
    assert load({"rows": counter}, tmp_path, client) == {"step": 5} and saved(client, counter) == 0


def test_a_checkpoint_changes_none_of_the_classes_that_it_may_name(
    client: embedps.Client, counter: Embedding, tmp_path: Path
) -> None:
    """This pickle gives all paths a method. With `__fspath__` it would choose what the job opens and runs."""
    save({"rows": counter}, tmp_path, client).result(PATIENCE_S)
    swap_metadata(tmp_path, b"cpathlib\nPurePath\n(N(Vplanted\nctorch.serialization\n_get_layout\ndtb.")
    with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
        load({"rows": counter}, tmp_path, client)
    assert not hasattr(PurePath, "planted")


def test_numpys_numbers_are_plain_data(client: embedps.Client, counter: Embedding, tmp_path: Path) -> None:
    """A schedule that calls `np.cos` makes the optimizer's rate one."""
    values = {"rate": np.cos(1), "random": np.random.RandomState(1).get_state(), "flag": np.bool_(True)}
    values |= {"none": np.zeros((0, 2), np.uint8), "square": np.arange(4, dtype=np.float16).reshape(2, 2).T}
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "load will refuse")
        save({"rows": counter, **values}, tmp_path / "numbers", client).result(PATIENCE_S)
    state: dict[str, Any] = {"rows": counter, **dict.fromkeys(values)}
    load(state, tmp_path / "numbers", client)
    assert {key: repr(state[key]) for key in values} == {key: repr(it) for key, it in values.items()}
    others = {"objects": np.array([None]), "records": np.zeros(1, "f4,f4"), "swapped": np.ones(1, ">f4")}
    with pytest.warns(UserWarning, match="load will refuse .*objects.*records.*swapped"):
        save({"rows": counter, **others}, tmp_path / "others", client).result(PATIENCE_S)


def test_a_repeated_save_is_found_once_the_failed_one_is_cleared_away(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, ticket=client.cut({"step": 5}, tables=[name]), part=(0, 2)).result(PATIENCE_S)
    save({"rows": counter}, tmp_path, client, metadata=5).result(PATIENCE_S)
    for file in filter(Path.is_file, list(tmp_path.iterdir())):
        file.unlink()
    # Or it would succeed, and `load` would give the older one.
    with pytest.raises(embedps.SnapshotError, match="finished snapshot"):
        save({"rows": counter}, tmp_path, client, metadata=6)
    assert load({"rows": counter}, tmp_path, client) == 5


def _lose_touch_after_the_cut(rank: int, address: str, name: str, path: Path) -> None:
    def lost(*_: Any, **__: Any) -> None:
        raise RuntimeError("Connection closed by peer")

    def write_and_lose_touch(*arguments: Any) -> None:
        write_part(*arguments).result(PATIENCE_S)
        patch.setattr(distributed, "all_gather_object", lost)

    write_part = _snapshots.write_part
    with embedps.connect(address) as client:
        with pytest.MonkeyPatch.context() as patch, pytest.raises(RuntimeError, match="by peer"):
            patch.setattr(_snapshots, "write_part", write_and_lose_touch)
            save({"dense": Faulty()}, path / "step", client, tables=[name])
        distributed.barrier()
        load({"dense": Faulty()}, path / "step", client)


@pytest.mark.usefixtures("counter")
def test_a_snapshot_that_gets_finished_keeps_its_dense_half(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    """The ranks lose each other after the cut, as if one was interrupted. Each still writes its part."""
    on_two_ranks(_lose_touch_after_the_cut, tmp_path, cluster.address, name, tmp_path)
