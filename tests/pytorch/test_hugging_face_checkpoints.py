"""With our `Trainer`, each of Hugging Face's checkpoints has the rows of its step, whenever a save ends."""

import contextlib
import itertools
import os
import shutil
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")
pytest.importorskip("transformers")

import torch
import transformers
from transformers.trainer_jit_checkpoint import CheckpointManager

from embedps.torch import keep_rows, load
from embedps.torch.hugging_face import Trainer
from jobs import Crash
from test_trainers import Models, hugging_faces_trainer, models, new_trainer  # noqa: F401
from torch_loops import on_two_ranks

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def ours(models, folder, **options):
    return new_trainer(Trainer, models.ours(), folder, {"client": models.client}, **options)


def plain(models, folder, **options):
    hugging_faces_trainer(models, model := models.plain(), folder / "plain", **options).train()
    return model


def assert_resumes(models, expected, folder, checkpoint=True, **options):
    (trainer := ours(models, folder, **options)).train(checkpoint)
    models.assert_alike(trainer.model, expected)


def test_a_job_goes_on_from_a_checkpoint_of_a_callback_and_replaces_the_later_ones(models, tmp_path):
    expected = plain(models, tmp_path)
    hugging_faces_trainer(models, models.ours(), tmp_path).train()
    for step in 2, 6:
        assert_resumes(models, expected, tmp_path, str(tmp_path / f"checkpoint-{step}"))


def test_the_best_model_has_its_rows(models, tmp_path):
    options = {"load_best_model_at_end": True, "save_total_limit": 1}
    assert_resumes(models, plain(models, tmp_path, **options), tmp_path / "ours", None, **options)
    assert os.listdir(tmp_path / "ours") == ["checkpoint-2"]


def test_the_best_model_is_refused_inside_keep_rows_before_any_training(models, tmp_path):
    trainer = ours(models, tmp_path, load_best_model_at_end=True)
    with keep_rows(new_batches=True), pytest.raises(ValueError, match="load_best_model_at_end"):
        trainer.train()
    assert torch.equal(models.rows(), models.first_rows)


def test_the_checkpoint_on_sigterm_has_rows(models, tmp_path):
    class Preempt(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, args, state, control, **_):
            if state.global_step == 3:
                CheckpointManager(trainer).execute_jit_checkpoint()
                raise Crash

    (trainer := ours(models, tmp_path, save_total_limit=1)).add_callback(Preempt())
    with pytest.raises(Crash):
        trainer.train()
    assert os.listdir(tmp_path) == ["checkpoint-3"]
    assert_resumes(models, plain(models, tmp_path), tmp_path)


def test_a_crash_at_any_point_of_a_save_leaves_a_checkpoint(models, tmp_path):
    """The save replaces the only checkpoint, which is of the same step."""
    expected, folder = plain(models, tmp_path), tmp_path / "ours"
    (trainer := ours(models, folder, save_total_limit=1)).train()

    def crashing(function):
        def call(*args, **options):
            if next(calls) == 0:
                raise Crash
            return function(*args, **options)

        return call

    for last in range(10):
        calls = itertools.count(last, -1)
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Crash, embedps.SnapshotError):
            for owner, name in (Path, "rename"), (shutil, "rmtree"), (Trainer, "save_model"):
                patch.setattr(owner, name, crashing(getattr(owner, name)))
            trainer._save_checkpoint(trainer.model, None)
            break
        models.table.load(torch.ones(20, 4))
        assert_resumes(models, expected, folder)
    assert 4 <= last < 9


def test_the_rows_stay_inside_keep_rows_and_if_the_checkpoint_does_not_fit(models, tmp_path):
    ours(models, tmp_path).train()
    at_end, trainer = models.rows(), ours(models, tmp_path)
    with keep_rows(), pytest.raises(RuntimeError, match="batches that the rows have had"):
        ours(models, tmp_path).train(str(tmp_path / "checkpoint-2"))
    (tmp_path / "checkpoint-2/optimizer.pt").write_bytes(b"")
    with pytest.raises(EOFError):
        trainer.train(str(tmp_path / "checkpoint-2"))
    assert torch.equal(models.rows(), at_end) and torch.equal(trainer.model.top, models.ours().top)


def resume_on_two(rank, address, name, folder):
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", MASTER_ADDR="127.0.0.1")
    with embedps.connect(address, PATIENCE_S) as client:
        models = Models(client, name)
        ours(models, folder, save_total_limit=2).train()
        (trainer := ours(models, folder, save_total_limit=2)).train(str(folder / "checkpoint-3"))
        at_end = trainer.model.top.detach().clone()
        load({"model": (model := models.ours())}, folder / "checkpoint-4/rows", client)
        assert torch.equal(model.top, at_end)
        assert sorted(os.listdir(folder)) == ["checkpoint-3", "checkpoint-4"]


def test_two_ranks_resume(cluster, name, tmp_path):
    on_two_ranks(resume_on_two, tmp_path, cluster.address, name, tmp_path / "job")
