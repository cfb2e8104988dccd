"""`embedps.torch.save` and `load`: the dense parameters and the rows, as of one step."""

from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict

from embedps.torch import Embedding, load, prefetch, save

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
    if rank is not None:
        distributed.init_process_group(
            "gloo", init_method=f"file://{folder}/meeting", rank=rank, world_size=2
        )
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
    if rank is not None:
        distributed.destroy_process_group()


@pytest.mark.filterwarnings("error:load_state_dict")
def test_training_repeats_itself_from_a_checkpoint(cluster: Cluster, name: str, tmp_path: Path) -> None:
    _go_back(None, cluster.address, name, tmp_path)


def test_ranks_share_the_saving_and_all_go_back(
    cluster: Cluster, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(_go_back, (cluster.address, name, tmp_path), nprocs=2)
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
