"""Lets the checkpoints of Hugging Face's Trainer cover the rows. It needs the package `transformers`.

A checkpoint is written in a hidden folder, and gets its name once all of it is on the disk. Only then is an
older one deleted. The rows go back only once the Trainer has loaded all else.
"""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import transformers
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, get_last_checkpoint, rotate_checkpoints

from embedps._client import Client
from embedps._errors import SnapshotError
from embedps._store import Store
from embedps.torch._checkpoint import load, save
from embedps.torch._ranks import Ranks
from embedps.torch._state_dict import keep, keep_rows, keeps_rows
from embedps.torch._syncing import sync, sync_name

_ROWS = "rows"
# In the Trainer's folder. It has the checkpoint that is being written, and the one that it replaces.
_DRAFTS, _REPLACED = ".unfinished", "replaced"
# On SIGTERM the Trainer makes a checkpoint's folder first, with only this file.
_SENTINEL = "checkpoint-is-incomplete.txt"


class Trainer(transformers.Trainer):
    """Saves the rows in each of its checkpoints, and takes them back whenever it loads one.

    That happens when it resumes, and for `load_best_model_at_end`. Inside `keep_rows`, the rows stay.
    All ranks must share `output_dir`. To extend another trainer, derive a class from this one and then that.

    Args:
        client: The one that the model trains through. The other arguments are `transformers.Trainer`'s.
        tables: As for `save`.
    """

    def __init__(self, *args: Any, client: Client, tables: Any = None, **options: Any) -> None:
        super().__init__(*args, **options)
        self._client, self._tables = client, tables
        self._drafts: Path | None = None
        # The checkpoint that it is resuming from, until the rows have gone back.
        self._due: Path | None = None
        self._on_failure = ExitStack()
        self.callback_handler.callbacks.insert(0, _Resume(self))

    def train(self, resume_from_checkpoint: Any = None, *args: Any, **options: Any) -> Any:
        if self.args.load_best_model_at_end and keeps_rows():
            raise ValueError(
                "nothing was trained, since load_best_model_at_end would join the best dense layers with the "
                "last rows inside keep_rows(). Turn it off, and after the block call embedps.torch.load on "
                "the subfolder 'rows' of the best checkpoint"
            )
        checkpoint, folder = resume_from_checkpoint, Path(self.args.output_dir)
        Ranks(None).first(lambda: _clean_up(folder))
        if checkpoint is True:
            checkpoint = get_last_checkpoint(folder) or True
        is_due = not isinstance(checkpoint, bool | None) and not keeps_rows()
        self._due = Path(checkpoint) if is_due else None
        with self._on_failure:
            return super().train(checkpoint, *args, **options)

    def _load_from_checkpoint(self, *args: Any, **options: Any) -> None:
        with ExitStack() as block:
            if self._due is not None:
                self._on_failure.callback(keep(self.model))
                block.enter_context(keep_rows())
            super()._load_from_checkpoint(*args, **options)

    def _take_rows_back(self) -> None:
        if self._due is not None:
            self._load(self._due)
            self._due = None
            self._on_failure.pop_all()

    def _load_best_model(self) -> None:
        self._load(Path(self.state.best_model_checkpoint))

    def _load(self, checkpoint: Path) -> None:
        load({"model": self.model}, checkpoint / _ROWS, self._client, tables=self._tables)

    def _get_output_dir(self, trial: Any) -> str:
        return str(self._drafts or super()._get_output_dir(trial))

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        ranks, folder = Ranks(None), Path(self._get_output_dir(trial))
        name = f"{PREFIX_CHECKPOINT_DIR}-{self.state.global_step}"
        ranks.first(lambda: _clean_up(folder))
        rows = folder / _DRAFTS / name / _ROWS
        ranks.together(save({"model": self.model}, rows, self._client, tables=self._tables).result)
        save_rest, earlier_best = super()._save_checkpoint, self.state.best_model_checkpoint
        with self._writing_to(folder / _DRAFTS):
            ranks.together(lambda: save_rest(model, trial))
        # The Trainer has looked for its best checkpoint among the drafts.
        best = folder / f"{PREFIX_CHECKPOINT_DIR}-{self.state.best_global_step}"
        self.state.best_model_checkpoint = str(best) if best.name == name or best.exists() else earlier_best
        # Each machine's writes are synced there.
        if ranks.count > 1:
            ranks.together(lambda: sync(rows.parent.iterdir()))
        ranks.first(lambda: self._publish(rows.parent, folder))
        if self.args.push_to_hub:
            self._push_from_checkpoint(str(folder / name))

    @contextmanager
    def _writing_to(self, drafts: Path) -> Iterator[None]:
        pushes, self.args.push_to_hub, self._drafts = self.args.push_to_hub, False, drafts
        try:
            with keep_rows():
                yield
        finally:
            self.args.push_to_hub, self._drafts = pushes, None

    def _publish(self, draft: Path, folder: Path) -> None:
        if not Store(draft).has_snapshot(_ROWS):
            raise SnapshotError(f"nothing was saved, since {folder} is not one folder for all ranks")
        self.state.save_to_json(draft / TRAINER_STATE_NAME)
        sync([*draft.rglob("*"), draft])
        if (final := folder / draft.name).exists():
            (replaced := draft.parent / _REPLACED).mkdir()
            sync_name(final.rename(replaced / final.name))
        sync_name(draft.rename(final))
        _clean_up(folder)
        rotate_checkpoints(str(folder), self.args.save_total_limit, self.state.best_model_checkpoint, True)


class _Resume(transformers.TrainerCallback):
    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        self._trainer._take_rows_back()


def _clean_up(folder: Path) -> None:
    """After a save, which a crash may have cut short."""
    for sentinel in list(folder.glob(f"{PREFIX_CHECKPOINT_DIR}-*/{_SENTINEL}")):
        if list(sentinel.parent.iterdir()) == [sentinel]:
            shutil.rmtree(sentinel.parent)
    for replaced in list((folder / _DRAFTS / _REPLACED).glob("*")):
        if not (folder / replaced.name).exists():
            sync_name(replaced.rename(folder / replaced.name))
    if (folder / _DRAFTS).exists():
        shutil.rmtree(folder / _DRAFTS)
