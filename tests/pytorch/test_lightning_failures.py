"""A Lightning trainer that has failed saves dense layers and rows of one step, or nothing."""

from contextlib import nullcontext

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("lightning")

import lightning
from lightning.pytorch.callbacks import OnExceptionCheckpoint
from torch.utils.data import DataLoader

from embedps.torch import Checkpoints, keep_rows
from embedps.torch.lightning import CheckpointIO
from jobs import Crash
from test_lightning_checkpoints import ONE_BATCH, SAMPLES, WithBias, count, new_trainer, run_in_a_new_parent
from torch_loops import sums

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class Job(WithBias):
    def validation_step(self, _):
        pass


class SaveOnError(lightning.Callback):
    def __init__(self, file):
        self.file = file

    def on_exception(self, trainer, *_):
        trainer.save_checkpoint(self.file)


def crash(*_):
    raise Crash


@pytest.mark.parametrize("hook", ["prepare_data", "on_fit_start"])
@pytest.mark.parametrize(
    ("saver", "validates"),
    [("own callback", False), ("finally", True)],
)
def test_a_failed_start_keeps_the_checkpoint(client, name, tmp_path, saver, validates, hook):
    file = tmp_path / "last.ckpt"

    def run(hook=None, ends_at=None):
        ours, job = CheckpointIO(tmp_path / "rows", client), Job(sums(client, name))
        callbacks = {
            "own callback": [SaveOnError(file), ours],
            "finally": [ours],
        }[saver]
        trainer = lightning.Trainer(
            accelerator="cpu",
            max_epochs=3,
            plugins=[ours],
            callbacks=callbacks,
            default_root_dir=tmp_path,
            logger=False,
            enable_progress_bar=False,
            enable_checkpointing=False,
        )
        if validates and hook:
            trainer.validate(job, ONE_BATCH)
        if hook:
            setattr(job, hook, crash)
        job.on_train_epoch_start = lambda: trainer.current_epoch == ends_at and crash()
        try:
            trainer.fit(job, ONE_BATCH, ckpt_path=file if file.exists() else None)
        finally:
            if saver == "finally":
                trainer.save_checkpoint(file)
        return job

    with pytest.raises(Crash):
        run(ends_at=2)
    with pytest.raises((Crash, embedps.SnapshotError)):
        run(hook)
    job = run()
    assert round(job.bias.item()) == count(client, name) == 3


def test_an_interrupt_after_the_rows_have_gone_back_lets_nothing_be_saved(
    client, name, tmp_path, monkeypatch
):
    (trainer := new_trainer(tmp_path, 3, client)).fit(job := WithBias(sums(client, name)), ONE_BATCH)
    go_back = Checkpoints._go_back
    monkeypatch.setattr(Checkpoints, "_go_back", lambda *it: crash(go_back(*it)))
    with pytest.raises(Crash):
        trainer.test(job, ONE_BATCH, ckpt_path="best")
    with pytest.raises(embedps.SnapshotError, match="nothing was saved"):
        trainer.save_checkpoint(tmp_path / "final.ckpt")


def fail_in_forks(address, name, folder):
    with embedps.connect(address, PATIENCE_S) as client:
        job, data = Job(sums(client, name)), DataLoader(SAMPLES[:2])
        (trainer := new_trainer(folder, 3, client, devices=2, strategy="ddp_fork")).fit(job, data)
        job.test_step = crash
        with pytest.raises(Exception, match=r"Crash|terminated"):
            trainer.test(job, data, ckpt_path="best")
        with pytest.raises(embedps.SnapshotError, match="nothing was saved"):
            trainer.save_checkpoint(folder / "final.ckpt")


def test_the_parent_of_ranks_that_have_failed_saves_nothing(cluster, name, tmp_path):
    run_in_a_new_parent(fail_in_forks, cluster, name, tmp_path)


@pytest.mark.parametrize("run", ["fit", "fit inside keep_rows", "test"])
def test_the_run_after_a_crash_ends_well(client, name, tmp_path, run):
    def start():
        ours = CheckpointIO(tmp_path / "rows", client)
        options = {"accelerator": "cpu", "max_epochs": 3, "logger": False, "enable_progress_bar": False}
        trainer = lightning.Trainer(
            plugins=[ours], callbacks=[ours, OnExceptionCheckpoint(tmp_path)], **options
        )
        return trainer, WithBias(sums(client, name))

    trainer, job = start()
    job.on_train_epoch_start = lambda: trainer.current_epoch == 2 and crash()
    with pytest.raises(Crash):
        trainer.fit(job, ONE_BATCH)
    trainer, job = start()
    with keep_rows(new_batches=True) if "keep_rows" in run else nullcontext():
        getattr(trainer, run.split()[0])(job, ONE_BATCH)
    assert not (tmp_path / "on_exception.ckpt").exists()
