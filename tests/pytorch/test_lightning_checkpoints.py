"""With `CheckpointIO`, each of Lightning's checkpoints has the rows of its step."""

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")
pytest.importorskip("lightning")

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.tuner import Tuner
from torch import distributed
from torch.utils.data import DataLoader

from embedps.torch import Embedding
from embedps.torch.lightning import CheckpointIO
from test_trainers import LR, SAMPLES, models  # noqa: F401
from torch_loops import on_two_ranks, sums

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class Job(lightning.LightningModule):
    def __init__(self, model):
        super().__init__()
        self.model, self.lr = model, LR

    def training_step(self, batch):
        self.log("epoch_", float(self.current_epoch), on_epoch=True, on_step=False)
        return self.model(**batch)["loss"]

    def test_step(self, _):
        pass

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), self.lr)


def new_trainer(folder, epochs, client=None, plugins=(), **options):
    """The first epoch is the best."""
    ours = [CheckpointIO(folder / "rows", client)] if client else []
    return lightning.Trainer(
        accelerator="cpu",
        max_epochs=epochs,
        plugins=[*ours, *plugins],
        callbacks=[
            *ours,
            ModelCheckpoint(folder, "{epoch}", monitor="epoch_"),
            ModelCheckpoint(folder, "now"),
        ],
        default_root_dir=folder,
        logger=False,
        enable_progress_bar=False,
        **options,
    )


def test_a_resume_and_the_best_model_have_their_rows(models, tmp_path):
    data, plain = DataLoader(SAMPLES, 2), {it: models.plain() for it in (1, 3, 4)}
    for epochs, model in plain.items():
        new_trainer(tmp_path / str(epochs), epochs).fit(Job(model), data)
    new_trainer(tmp_path, 3, models.client).fit(Job(ours := models.ours()), data)
    models.assert_alike(ours, plain[3])
    assert sorted(it.name.split("-")[1] for it in tmp_path.glob("rows/step-*")) == ["12", "4"]

    models.table.load(torch.ones(20, 4))
    trainer = new_trainer(tmp_path, 4, models.client)
    trainer.fit(job := Job(models.ours()), data, ckpt_path=tmp_path / "now.ckpt")
    models.assert_alike(job.model, plain[4])
    trainer.test(job, data, ckpt_path="best")
    models.assert_alike(job.model, plain[1])


def test_a_search_for_the_rate_leaves_the_rows(models, tmp_path):
    job, trainer = Job(models.ours()), new_trainer(tmp_path, 1, models.client)
    Tuner(trainer).lr_find(job, DataLoader(SAMPLES, 2), max_lr=0.1, num_training=4, update_attr=False)
    assert torch.equal(models.rows(), models.first_rows)


class Counter(torch.nn.Module):
    def __init__(self, table):
        super().__init__()
        self.rows = Embedding(table)

    def forward(self, ids):
        return {"loss": -self.rows(torch.tensor([7])).sum()}


def resume_on_two(rank, address, name, folder):
    with embedps.connect(address, PATIENCE_S) as client, pytest.MonkeyPatch.context() as patch:
        for key, value in {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": 2, "GROUP_RANK": 0}.items():
            patch.setenv(key, str(value))
        table = sums(client, name)
        for epochs, checkpoint in (2, None), (3, folder / "epoch=0.ckpt"):
            trainer = new_trainer(
                folder, epochs, client, [TorchElasticEnvironment()], devices=2, strategy="ddp"
            )
            trainer.fit(Job(Counter(table)), DataLoader(SAMPLES, 2), ckpt_path=checkpoint)
            distributed.barrier()
            assert table.changes().rows.item() == 2 * epochs


def test_two_ranks_resume(cluster, name, tmp_path):
    on_two_ranks(resume_on_two, tmp_path, cluster.address, name, tmp_path)
