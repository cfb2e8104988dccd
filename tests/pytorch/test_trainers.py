"""Lightning and Hugging Face's Trainer train the rows as they train `nn.Embedding`, across a resume too.

Each job clips, accumulates and follows a schedule. It runs to its end, and then again from its middle.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")
# No test here needs a model or any other file from the Hub.
os.environ["HF_HUB_OFFLINE"] = "1"

import torch
from torch import Tensor, nn

from embedps.torch import Embedding, keep_rows, load, save

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
ROWS, DIM, LR = 20, 4, 0.1
SAMPLES = [{"ids": torch.tensor([it, 3 * it % ROWS], device="cpu")} for it in range(8)]


class Model(nn.Module):
    # Hugging Face's Trainer asks for it.
    _keys_to_ignore_on_save = None

    def __init__(self, rows: nn.Module) -> None:
        super().__init__()
        self.rows, self.top = rows, nn.Parameter(torch.linspace(-1, 1, DIM))

    def forward(self, ids: Tensor) -> dict[str, Tensor]:
        return {"loss": (self.rows(ids) @ self.top - 1).square().mean()}


class Models:
    """Makes plain models, and ours on one table. All start with the same rows."""

    def __init__(self, client: embedps.Client, name: str) -> None:
        self.client = client
        self.table = client.table(name, DIM, optimizer=embedps.SGD(LR), init=embedps.Normal(0, 0.1))
        self.first_rows = self.rows()

    def rows(self) -> Tensor:
        self.client.flush(PATIENCE_S)
        return torch.from_numpy(self.table.pull(range(ROWS), PATIENCE_S))

    def plain(self) -> Model:
        return Model(nn.Embedding.from_pretrained(self.first_rows.clone(), freeze=False)).cpu()

    def ours(self) -> Model:
        rows = Embedding(self.table)
        rows.register_forward_pre_hook(lambda *_: self.client.flush(PATIENCE_S))
        return Model(rows).cpu()

    def assert_alike(self, ours: Model, plain: Model) -> None:
        assert not torch.allclose(plain.rows.weight, self.first_rows, atol=1e-3)
        torch.testing.assert_close([self.rows(), ours.top], [plain.rows.weight.data, plain.top])


@pytest.fixture
def models(client: embedps.Client, name: str) -> Models:
    return Models(client, name)


def check_resume(models: Models, train: Callable[..., None], checkpoint: Path, rows: Path) -> None:
    """`train` takes a model, the name of its run, and a checkpoint. The run "ours" writes these two."""
    train(plain := models.plain(), "plain")
    train(ours := models.ours(), "ours")
    models.assert_alike(ours, plain)

    with pytest.raises(RuntimeError, match="keep_rows"):
        train(models.ours(), "without rows", checkpoint)
    models.assert_alike(ours, plain)

    with keep_rows(), pytest.raises(RuntimeError, match="batches that the rows have had"):
        train(models.ours(), "on the live rows", checkpoint)
    models.assert_alike(ours, plain)

    at_end, resumed = models.rows(), models.ours()
    load({"model": resumed}, rows, models.client)
    assert not torch.allclose(restored := models.rows(), at_end)

    earlier = checkpoint.with_name(checkpoint.name.replace("4", "2"))
    with keep_rows(), pytest.raises(RuntimeError, match="the same step"):
        train(resumed, "of another step", earlier)
    assert torch.equal(models.rows(), restored)

    with keep_rows():
        train(resumed, "resumed", checkpoint)
    models.assert_alike(resumed, plain)

    # That load does not cover a second resume.
    with keep_rows(), pytest.raises(RuntimeError, match="batches that the rows have had"):
        train(models.ours(), "resumed again", checkpoint)
    models.assert_alike(resumed, plain)

    with keep_rows(new_batches=True):
        train(models.ours(), "a stream", checkpoint)
    assert not torch.allclose(models.rows(), at_end)


def test_lightning_trains_and_resumes(models: Models, tmp_path: Path) -> None:
    lightning = pytest.importorskip("lightning")

    class Job(lightning.LightningModule):
        def __init__(self, model: Model, folder: Path) -> None:
            super().__init__()
            self.model, self.folder = model, folder

        def training_step(self, batch: Any) -> Tensor:
            self.log("size", sum(it.numel() for it in self.parameters()))
            return self.model(**batch)["loss"]

        def configure_optimizers(self) -> Any:
            optimizer = torch.optim.SGD(self.parameters(), LR)
            return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.7)]

        def on_save_checkpoint(self, checkpoint: dict[str, Any]) -> None:
            if isinstance(self.model.rows, Embedding):
                folder = self.folder / f"rows-{self.global_step}"
                save({"model": self.model}, folder, models.client).result(PATIENCE_S)

    def train(model: Model, run: str, checkpoint: Path | None = None) -> None:
        folder = tmp_path / run
        trainer = lightning.Trainer(
            accelerator="cpu",
            max_epochs=4,
            gradient_clip_val=0.5,
            accumulate_grad_batches=2,
            callbacks=[lightning.pytorch.callbacks.ModelCheckpoint(folder, "{step}", save_top_k=-1)],
            logger=False,
            enable_progress_bar=False,
        )
        trainer.fit(Job(model, folder), torch.utils.data.DataLoader(SAMPLES, 2), ckpt_path=checkpoint)

    check_resume(models, train, tmp_path / "ours/step=4.ckpt", tmp_path / "ours/rows-4")


def hugging_faces_trainer(models: Models, model: Model, folder: Path, **options: Any) -> Any:
    """With a callback, as programs of 0.5.0 have it."""
    transformers = pytest.importorskip("transformers")

    class SaveRows(transformers.TrainerCallback):
        def on_save(self, args: Any, state: Any, control: Any, **_: Any) -> None:
            rows = folder / f"checkpoint-{state.global_step}" / "rows"
            save({"model": model}, rows, models.client).result(PATIENCE_S)

    callbacks = [SaveRows()] if isinstance(model.rows, Embedding) else []
    return new_trainer(transformers.Trainer, model, folder, {"callbacks": callbacks}, **options)


def new_trainer(kind: Any, model: Model, folder: Path, arguments_of_kind: Any, **options: Any) -> Any:
    transformers = pytest.importorskip("transformers")

    class Trainer(kind):
        def evaluate(self, *_: Any, **__: Any) -> dict[str, float]:
            """The first checkpoint is the best."""
            return {"eval_loss": float(self.state.global_step)}

    arguments = transformers.TrainingArguments(
        folder,
        num_train_epochs=4,
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        max_grad_norm=0.5,
        optim="sgd",
        learning_rate=LR,
        use_cpu=True,
        report_to=[],
        save_strategy="epoch",
        eval_strategy="epoch",
        disable_tqdm=True,
        **options,
    )
    return Trainer(model, arguments, train_dataset=SAMPLES, eval_dataset=SAMPLES, **arguments_of_kind)


def test_hugging_faces_trainer_trains_and_resumes(models: Models, tmp_path: Path) -> None:
    def train(model: Model, run: str, checkpoint: Path | None = None) -> None:
        hugging_faces_trainer(models, model, tmp_path / run).train(checkpoint and str(checkpoint))

    check_resume(models, train, tmp_path / "ours/checkpoint-4", tmp_path / "ours/checkpoint-4/rows")


def test_hugging_faces_best_model_is_not_joined_with_the_last_rows(models: Models, tmp_path: Path) -> None:
    plain, ours = models.plain(), models.ours()
    hugging_faces_trainer(models, plain, tmp_path / "plain", load_best_model_at_end=True).train()
    trainer = hugging_faces_trainer(models, ours, tmp_path / "ours", load_best_model_at_end=True)
    with pytest.raises(RuntimeError, match="keep_rows"):
        trainer.train()
    load({"model": ours}, Path(trainer.state.best_model_checkpoint) / "rows", models.client)
    models.assert_alike(ours, plain)


def test_a_resume_does_not_let_the_best_model_be_joined_with_the_last_rows(
    models: Models, tmp_path: Path
) -> None:
    hugging_faces_trainer(models, models.ours(), tmp_path).train()
    load({"model": (resumed := models.ours())}, tmp_path / "checkpoint-4/rows", models.client)
    trainer = hugging_faces_trainer(models, resumed, tmp_path / "resumed", load_best_model_at_end=True)
    with keep_rows(), pytest.raises(RuntimeError, match="has trained"):
        trainer.train(str(tmp_path / "checkpoint-4"))
