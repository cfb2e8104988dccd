"""With `CheckpointIO`, each of Lightning's checkpoints has the rows of its step."""

import os
import subprocess
import sys

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")
pytest.importorskip("lightning")

import lightning
import torch
from lightning.pytorch.callbacks import BaseFinetuning, ModelCheckpoint, OnExceptionCheckpoint
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.tuner import Tuner
from torch import distributed
from torch.utils.data import DataLoader

from embedps.torch import Embedding, keep_rows
from embedps.torch.lightning import CheckpointIO
from jobs import Crash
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


def new_trainer(folder, epochs, client=None, plugins=(), callbacks=(), save_last=None, **options):
    """The first epoch is the best."""
    ours = [CheckpointIO(folder / "rows", client)] if client else []
    return lightning.Trainer(
        accelerator="cpu",
        max_epochs=epochs,
        plugins=[*ours, *plugins],
        callbacks=[
            *ours,
            ModelCheckpoint(folder, "{epoch}", monitor="epoch_", save_last=save_last),
            ModelCheckpoint(folder, "now"),
            *callbacks,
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


@pytest.mark.parametrize("lr", [LR, LR / 100])
def test_a_search_for_the_rate_leaves_the_rows(models, tmp_path, lr):
    job, trainer = Job(models.ours()), new_trainer(tmp_path, 1, models.client)
    job.lr = lr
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
        distributed.barrier()
        trainer.test(trainer.lightning_module, DataLoader(SAMPLES, 2), ckpt_path=folder / "epoch=0.ckpt")
        assert table.changes().rows.item() == 2


def test_two_ranks_resume_and_test(cluster, name, tmp_path):
    on_two_ranks(resume_on_two, tmp_path, cluster.address, name, tmp_path)


ONE_BATCH = DataLoader(SAMPLES[:1])


def count(client, name):
    client.flush(PATIENCE_S)
    return client.table(name).pull([7]).item()


def fit(client, name, folder, epochs, checkpoint=None, **options):
    """Each epoch adds `1` to the row."""
    trainer, job = new_trainer(folder, epochs, client, **options), Job(Counter(sums(client, name)))
    trainer.fit(job, ONE_BATCH, ckpt_path=checkpoint)
    return trainer, job


def test_a_file_keeps_its_rows_when_a_link_to_it_is_replaced(client, name, tmp_path):
    fit(client, name, tmp_path, 1, save_last="link")
    assert (tmp_path / "last.ckpt").is_symlink()
    trainer, job = fit(client, name, tmp_path, 3, tmp_path / "last.ckpt", save_last="link")
    trainer.test(job, ONE_BATCH, ckpt_path="best")
    assert count(client, name) == 1


def test_each_file_of_a_step_has_the_rows_of_its_time_even_if_it_is_moved(client, name, tmp_path):
    trainer, job = fit(client, name, tmp_path, 1)
    (tmp_path / "now.ckpt").rename(tmp_path / "moved.ckpt")
    client.table(name).load(torch.full((1, 1), 5.0), [7])
    trainer.save_checkpoint(tmp_path / "now.ckpt")
    for file, row in ("moved.ckpt", 1), ("now.ckpt", 5):
        trainer.test(job, ONE_BATCH, ckpt_path=tmp_path / file)
        assert count(client, name) == row


def test_the_rows_stay_inside_keep_rows(client, name, tmp_path):
    trainer, job = fit(client, name, tmp_path, 3)
    with keep_rows():
        trainer.test(job, ONE_BATCH, ckpt_path="best")
    assert count(client, name) == 3


@pytest.mark.parametrize("misfit", ["a layer", "the optimizer", "the table"])
def test_a_checkpoint_that_does_not_fit_changes_nothing(client, name, tmp_path, misfit):
    _, job = fit(client, name, tmp_path, 3)
    if misfit == "a layer":
        job.top = torch.nn.Linear(1, 1)
    elif misfit == "the optimizer":
        job.configure_optimizers = lambda: torch.optim.SGD([*job.parameters(), torch.zeros(1)], LR)
    elif misfit == "the table":
        client.drop_table(name)
        (table := client.table(name, 1, optimizer=embedps.Adagrad(1.0))).load(torch.full((1, 1), 3.0), [7])
        job = Job(Counter(table))
    trainer = new_trainer(tmp_path, 4, client)
    with pytest.raises(Exception, match=r"Missing key|parameter group|nothing was restored"):
        trainer.fit(job, ONE_BATCH, ckpt_path=tmp_path / "epoch=0.ckpt")
    assert count(client, name) == 3


class WithBias(Job):
    """Each step adds `1` to the bias too."""

    def __init__(self, table):
        super().__init__(Counter(table))
        self.bias = torch.nn.Parameter(torch.zeros(1))

    def training_step(self, batch):
        return super().training_step(batch) - self.bias.sum() / LR


@pytest.mark.parametrize("hook", ["prepare_data", "configure_model", "on_load_checkpoint", "on_fit_start"])
def test_a_trainer_that_fails_to_start_saves_nothing(client, name, tmp_path, hook):
    def start():
        callbacks = [OnExceptionCheckpoint(tmp_path)]
        return new_trainer(tmp_path, 3, client, callbacks=callbacks), WithBias(sums(client, name))

    def crash(*_):
        raise Crash

    trainer, job = start()
    job.on_train_epoch_start = lambda: trainer.current_epoch == 2 and crash()
    with pytest.raises(Crash):
        trainer.fit(job, ONE_BATCH)
    before = (file := tmp_path / "on_exception.ckpt").read_bytes()

    trainer, job = start()
    setattr(job, hook, crash)
    with pytest.raises(Crash):
        trainer.fit(job, ONE_BATCH)
    with pytest.raises(embedps.SnapshotError, match="nothing was saved"):
        trainer.save_checkpoint(file)
    assert file.read_bytes() == before

    trainer, job = start()
    trainer.fit(job, ONE_BATCH)
    assert job.bias.item() == pytest.approx(count(client, name)) and count(client, name) >= 2


def test_rows_are_deleted_only_after_the_new_file_is_synced(client, name, tmp_path, monkeypatch):
    trainer, _ = fit(client, name, tmp_path, 1)
    old, synced, fsync = set(tmp_path.glob("rows/step-*")), [], os.fsync

    def note(descriptor):
        fsync(descriptor)
        if all(it.exists() for it in old):
            synced.append((os.fstat(descriptor).st_ino, (tmp_path / "now.ckpt").stat().st_ino))

    monkeypatch.setattr(os, "fsync", note)
    before = (tmp_path / "now.ckpt").stat().st_ino
    trainer.save_checkpoint(tmp_path / "now.ckpt")
    after = (tmp_path / "now.ckpt").stat().st_ino
    assert {(after, before), (tmp_path.stat().st_ino, after)} <= set(synced)
    assert sum(not it.exists() for it in old) == 1


def test_finetuning_unfreezes_a_table(client, name, tmp_path):
    class Finetuning(BaseFinetuning):
        def freeze_before_training(self, job):
            self.freeze(job.late)

        def finetune_function(self, job, epoch, optimizer):
            if epoch == 1:
                self.unfreeze_and_add_param_group(job.late, optimizer)

    class Two(Job):
        def training_step(self, batch):
            return super().training_step(batch) + self.late(**batch)["loss"]

        def configure_optimizers(self):
            return torch.optim.SGD(self.model.parameters(), LR)

    job = Two(Counter(sums(client, name)))
    job.late = Counter(sums(client, name + "-late"))
    new_trainer(tmp_path, 3, client, callbacks=[Finetuning()]).fit(job, ONE_BATCH)
    assert (count(client, name), count(client, name + "-late")) == (3, 2)


def fit_in_forks(address, name, folder):
    with embedps.connect(address, PATIENCE_S) as client:
        job = WithBias(sums(client, name))
        trainer = new_trainer(folder, 3, client, devices=2, strategy="ddp_fork")
        trainer.fit(job, DataLoader(SAMPLES[:2]))
        assert (job.bias.item(), job.model.rows.table.changes().rows.item()) == pytest.approx((3, 3))
        trainer.save_checkpoint(folder / "final.ckpt")
        for tester, file, steps in (
            (trainer, "epoch=0.ckpt", 1),
            (new_trainer(folder, 3, client), "final.ckpt", 3),
            (new_trainer(folder, 3, client), "epoch=0.ckpt", 1),
        ):
            tester.test(job, ONE_BATCH, ckpt_path=folder / file)
            assert (job.bias.item(), count(client, name)) == pytest.approx((steps, steps))


def run_in_a_new_parent(function, cluster, name, tmp_path):
    """Autograd cannot be used before a fork."""
    call = f"{function.__name__}({cluster.address!r}, {name!r}, Path({str(tmp_path)!r}))"
    program = f"from pathlib import Path; from {function.__module__} import {function.__name__}; {call}"
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), "GLOO_SOCKET_IFNAME": "lo"}
    subprocess.run([sys.executable, "-c", program], env=environment, check=True, timeout=4 * PATIENCE_S)


def test_forked_ranks_hand_the_model_to_their_parent(cluster, name, tmp_path):
    run_in_a_new_parent(fit_in_forks, cluster, name, tmp_path)
