"""`embedps.torch.save` and `load`: the dense parameters and the rows, as of one step."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from snapshots import s3  # noqa: F401

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.distributed.checkpoint.state_dict import (
    get_optimizer_state_dict,
    get_state_dict,
    set_optimizer_state_dict,
    set_state_dict,
)

from embedps.torch import Embedding, _checkpoint, load, prefetch, save
from embedps.torch._dense import Dense
from embedps.torch._ranks import Ranks
from torch_loops import on_two_ranks, pushing, sums

IDS = torch.arange(8)


class Trainer:
    """Each rank has IDs of its own and reads after a flush, so a run can be repeated to the bit."""

    def __init__(self, client: embedps.Client, name: str, rank: int | None = None) -> None:
        self.client, self.ids = client, IDS + 100 * (rank or 0)
        table = client.table(name, 4, optimizer=embedps.Adam(lr=0.1), init=embedps.Normal())
        self.rows = Embedding(table, gradient_scale=1)
        self.model: Any = nn.Sequential(self.rows, nn.Linear(4, 1))
        if rank is not None:
            self.model = nn.parallel.DistributedDataParallel(self.model)
        self.optimizer = torch.optim.Adam(self.model.parameters(), 0.1)

    def state_dict(self) -> Any:
        return get_optimizer_state_dict(self.model, self.optimizer)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        set_optimizer_state_dict(self.model, self.optimizer, state)

    def everything(self) -> dict[str, Any]:
        return {"model": self.model, "optimizer": self}

    def train(self, steps: int) -> list[float]:
        """The last push is left under way, in the background."""
        losses = []
        for _ in range(steps):
            self.client.flush(PATIENCE_S)
            for ids in prefetch([self.ids], lambda batch: {self.rows: batch}):
                self.optimizer.zero_grad()
                (loss := (self.model(ids) - 1).square().mean()).backward()
                self.optimizer.step()
                losses.append(loss.item())
        return losses


def _go_back(rank: int | None, address: str, name: str, folder: Path) -> None:
    path = folder / "checkpoint"
    with embedps.connect(address) as client:
        trainer = Trainer(client, name, rank)
        trainer.train(3)
        saving = save(trainer.everything(), path, client, metadata={"rank": rank}, tables=[name])
        expected = trainer.train(3)
        saving.result(PATIENCE_S)
        if rank is not None:
            distributed.barrier()
        with pytest.raises(embedps.SnapshotError, match="already holds"):
            save(trainer.everything(), path, client, tables=[name])

        for again in trainer, Trainer(client, name, rank):
            assert load(again.everything(), path, client) == {"rank": None if rank is None else 0}
            assert again.train(3) == expected


@pytest.mark.filterwarnings("error::UserWarning:embedps")
def test_training_repeats_itself_from_a_checkpoint(cluster: Cluster, name: str, tmp_path: Path) -> None:
    _go_back(None, cluster.address, name, tmp_path)


def test_ranks_share_the_saving_and_all_go_back(cluster: Cluster, name: str, tmp_path: Path) -> None:
    on_two_ranks(_go_back, tmp_path, cluster.address, name, tmp_path)
    assert len(list(tmp_path.glob("checkpoint/_manifest-*-of-2.json"))) == 2


def test_a_checkpoint_with_a_damaged_dense_half_restores_nothing(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    trainer = Trainer(client, name)
    save(trainer.everything(), tmp_path, client, tables=[name]).result(PATIENCE_S)
    trainer.train(1)
    client.flush(PATIENCE_S)
    rows = trainer.rows.table.pull(IDS.numpy())
    weights, file = trainer.model[1].weight.clone(), next(tmp_path.glob("dense-*/*.distcp"))
    for harm in lambda: file.write_bytes(file.read_bytes().replace(b"\x00\x00", b"\x00\x01", 1)), file.unlink:
        harm()
        with pytest.raises(embedps.SnapshotError, match="dense half is unfinished or damaged"):
            load(trainer.everything(), tmp_path, client)
        assert (trainer.rows.table.pull(IDS.numpy()) == rows).all() and trainer.model[1].weight.equal(weights)


def test_a_load_that_fails_for_either_half_leaves_the_other_alone(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    trainer = Trainer(client, name)
    trainer.train(1)
    save(trainer.everything(), tmp_path, client, tables=[name]).result(PATIENCE_S)
    trainer.train(1)
    client.flush(PATIENCE_S)
    rows, weights = trainer.rows.table.pull(IDS.numpy()), trainer.model[1].weight.clone()

    for unfit in {"model": nn.Sequential(trainer.rows, nn.Linear(4, 2))}, {"other": torch.zeros(1)}:
        with pytest.raises(embedps.SnapshotError, match="nothing was restored: the dense half does not fit"):
            load(unfit, tmp_path, client)
        assert (trainer.rows.table.pull(IDS.numpy()) == rows).all()

    file = next(tmp_path.glob("rows-*.parquet"))
    file.write_bytes(file.read_bytes()[::-1])
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*checksum"):
        load(trainer.everything(), tmp_path, client)
    assert trainer.model[1].weight.equal(weights), "the dense half was loaded without its rows"


@pytest.mark.isolated
def test_a_complete_checkpoint_survives_a_power_cut(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    """The disk's blocks are copied as soon as the handle is done, which is what a power cut leaves."""
    if not (Path("/dev/loop-control").exists() and shutil.which("mkfs.ext4")):
        pytest.skip("needs loop devices and mkfs.ext4")

    def shell(command: str) -> None:
        subprocess.run(command, shell=True, check=True, cwd=tmp_path)

    shell("mkdir images before after; mount -t tmpfs -o size=160m tmpfs images")
    shell("truncate -s 64M images/a; mkfs.ext4 -q images/a; mount -o loop images/a before")
    model = nn.Sequential(pushing(sums(client, name)), nn.Linear(1, 1))
    model(IDS[:1]).backward()
    save({"model": model}, tmp_path / "before/step", client, metadata=1).result(PATIENCE_S)
    shell("cp images/a images/b; mount -o loop images/b after")
    assert load({"model": model}, tmp_path / "after/step", client) == 1


class Everything:
    """The wrapper from PyTorch's tutorial on distributed checkpoints."""

    def __init__(self, model: Any) -> None:
        self.model, self.optimizer = model, torch.optim.Adam(model.parameters())

    def state_dict(self) -> dict[str, Any]:
        model, optimizer = get_state_dict(self.model, self.optimizer)
        return {"model": model, "optimizer": optimizer}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        model, optimizer = state["model"], state["optimizer"]
        set_state_dict(self.model, self.optimizer, model_state_dict=model, optim_state_dict=optimizer)


def _go_back_wrapped(rank: int, address: str, name: str, folder: Path, wrapper: str) -> None:
    with embedps.connect(address) as client:
        model: Any = nn.Sequential(Embedding(client.table(name, 1), gradient_scale=1), nn.Linear(1, 1))
        model = nn.parallel.DistributedDataParallel(model) if wrapper == "DDP" else torch.compile(model)
        save({"all": Everything(model)}, folder / "step", client).result(PATIENCE_S)
        distributed.barrier()
        load({"all": Everything(model)}, folder / "step", client)


@pytest.mark.parametrize("wrapper", ["DDP", "compile"])
def test_a_checkpoint_of_a_wrapped_model_can_be_loaded(
    cluster: Cluster, name: str, tmp_path: Path, wrapper: str
) -> None:
    on_two_ranks(_go_back_wrapped, tmp_path, cluster.address, name, tmp_path, wrapper)


def test_a_subclass_keeps_its_own_parameters_in_a_checkpoint(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    class Gained(Embedding):
        def __init__(self, table: embedps.Table) -> None:
            super().__init__(table)
            self.gain = nn.Parameter(torch.ones(1))

    module = Gained(client.table(name, 1))
    model = nn.Sequential(module, nn.Linear(1, 1))
    save({"model": model}, tmp_path, client, tables=[name]).result(PATIENCE_S)
    nn.init.zeros_(module.gain)
    load({"model": model}, tmp_path, client)
    assert module.gain.item() == 1


def test_a_checkpoint_without_stand_ins_loads(client: embedps.Client, name: str, tmp_path: Path) -> None:
    """0.2.0 wrote such."""
    model = nn.Sequential(Embedding(client.table(name, 1)), nn.Linear(1, 1))
    old = {key: it.clone() for key, it in model.state_dict().items() if key != "0.stand_in"}
    save({"model": old}, tmp_path, client, tables=[name]).result(PATIENCE_S)
    nn.init.zeros_(model[1].weight)
    load({"model": model}, tmp_path, client)
    assert model[1].weight.equal(old["1.weight"])


@pytest.mark.parametrize("form", ["a module", "a wrapper", "its tensors", "copies of its tensors"])
def test_loading_a_model_leaves_the_tables_of_other_jobs_alone(
    start_cluster: StartCluster, tmp_path: Path, form: str
) -> None:
    def row(client: embedps.Client, module: Embedding) -> float:
        client.flush(PATIENCE_S)
        return float(module.table.pull([0], PATIENCE_S).item())

    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as ours, cluster.connect() as theirs:
        model = nn.Sequential(pushing(sums(ours, "ours")), nn.Linear(1, 1))
        other = pushing(sums(theirs, "theirs"))
        state = {
            "a module": model,
            "a wrapper": Everything(model),
            "its tensors": model.state_dict(),
            "copies of its tensors": {key: it.clone() for key, it in model.state_dict().items()},
        }[form]
        save({"model": state}, tmp_path, ours).result(PATIENCE_S)
        for module in [other, model[0]] * 3:
            module(IDS[:1]).backward()
        assert (row(ours, model[0]), row(theirs, other)) == (-3, -3)
        load({"model": state}, tmp_path, ours)
        assert (row(ours, model[0]), row(theirs, other)) == (0, -3)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_checkpoint_of_0_2_0_takes_back_no_table_of_another_job(
    start_cluster: StartCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
    is_old: bool,
) -> None:
    """It holds all tables of the cluster. A newer one holds only those that were meant."""
    names = ["ours", "theirs", "gone"]
    with start_cluster(1, replicas=1).connect() as client:
        tables = [client.table(name, 1) for name in names]
        model = nn.Sequential(Embedding(tables[0]), nn.Linear(1, 1))
        with monkeypatch.context() as patch:
            if is_old:
                patch.setattr(_checkpoint, "DENSE_PREFIX", "dense-")
            save({"model": model}, tmp_path, client, tables=names).result(PATIENCE_S)
        for table in tables:
            table.push([7], torch.ones(1, 1).cpu().numpy()).result(PATIENCE_S)
        client.drop_table("gone")
        load({"model": model}, tmp_path, client)
        rows = [client.table(name).pull([7], PATIENCE_S).item() for name in names]
        assert rows == [0, -1 if is_old else 0, 0], "another job's push is erased"
        assert ("'theirs'" in capfd.readouterr().err) == is_old


def _go_back_unevenly(rank: int, address: str, name: str, folder: Path) -> None:
    with embedps.connect(address) as client:
        theirs = Embedding(client.table(f"{name}-theirs", 1))
        state = {
            "model": nn.ModuleDict(
                {f"stage{rank}": nn.Linear(1, 1) if rank else Embedding(client.table(name, 1))}
            )
        }
        save(state, folder / "step", client).result(PATIENCE_S)
        theirs.table.push([rank], torch.ones(1, 1).cpu().numpy()).result(PATIENCE_S)
        load(state, folder / "step", client)
        assert theirs.table.pull([rank], PATIENCE_S).item() == -1, "another job's push is erased"


def test_a_rank_without_modules_adds_no_tables_to_those_of_the_others(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    """As in a pipeline, whose first stage has all embeddings. Each rank also reads another job's table."""
    on_two_ranks(_go_back_unevenly, tmp_path, cluster.address, name, tmp_path)


@pytest.mark.usefixtures("s3")
def test_the_dense_half_is_read_from_a_bucket(name: str) -> None:
    dense, ranks, state = Dense(f"s3://bucket/{name}"), Ranks(None), {"weight": torch.zeros(2), "step": 0}
    dense.save({"weight": torch.ones(2), "step": 5}, {}, ranks)
    dense.check(ranks)
    with dense.loaded(state, ranks, weights_only=True):
        pass
    assert (state["weight"].tolist(), state["step"], dense.frozen()) == ([1, 1], 5, {})


def test_a_new_optimizer_gets_its_saved_state_unless_the_load_fails(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    first = Trainer(client, name)
    first.train(3)
    save({"model": first.model, "optimizer": first.optimizer}, tmp_path, client).result(PATIENCE_S)
    expected = first.train(3)
    client.flush(PATIENCE_S)

    second = Trainer(client, name)
    state = {"model": second.model, "optimizer": second.optimizer}
    with pytest.raises(ValueError, match="would leave out"):
        load(state, tmp_path, client, tables=["another"])
    assert not second.optimizer.state
    load(state, tmp_path, client)
    assert second.train(3) == expected


def test_a_new_optimizer_with_other_parameters_is_refused(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    trainer = Trainer(client, name)
    trainer.train(1)
    save({"model": trainer.model, "optimizer": trainer.optimizer}, tmp_path, client).result(PATIENCE_S)
    other = torch.optim.Adam([trainer.rows.stand_in, *nn.Linear(3, 50).parameters()])
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.* no place"):
        load({"model": trainer.model, "optimizer": other}, tmp_path, client)


def test_a_new_optimizer_of_torchrec_is_refused_until_it_has_state(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    def keyed_trainer() -> Trainer:
        trainer = Trainer(client, name)
        trainer.optimizer = wrapper(dict(trainer.model.named_parameters()), torch.optim.Adam)
        return trainer

    wrapper = pytest.importorskip("torchrec.optim.keyed").KeyedOptimizerWrapper
    (first := keyed_trainer()).train(3)
    save({"model": first.model, "optimizer": first.optimizer}, tmp_path, client).result(PATIENCE_S)
    expected = first.train(3)
    client.flush(PATIENCE_S)

    second = keyed_trainer()
    state = {"model": second.model, "optimizer": second.optimizer}
    with pytest.raises(embedps.SnapshotError, match="init_state"):
        load(state, tmp_path, client)
    second.optimizer.init_state()
    load(state, tmp_path, client)
    assert second.train(3) == expected
