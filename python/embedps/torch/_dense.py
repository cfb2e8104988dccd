"""The dense half of a checkpoint: a folder of `torch.distributed.checkpoint`, with checksums.

PyTorch would load a damaged file without a word, and would run whatever code the folder's pickles name.
Here the first is refused, and nothing is unpickled but data.
"""

import contextlib
import hashlib
import io
import json
import os
import pickle
import tempfile
import warnings
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import torch

from embedps._errors import SnapshotError
from embedps._store import Store
from embedps.torch._new_optimizers import expect_saved_state
from embedps.torch._ranks import Ranks
from embedps.torch._schedules import FULL_RATE, SAVED_RATE
from embedps.torch._stand_in import is_stand_in
from embedps.torch._state_dict import keep_rows
from embedps.torch._syncing import sync_name
from embedps.torch._undo import Undo
from embedps.torch._unpickling import read_metadata, read_plain

# Written last, so it also says that the dense half is complete.
CHECKSUMS = "_sha256.json"
# The model's frozen tables, each with its cluster.
_FROZEN = "_frozen.json"
_UNFIT = "nothing was restored: the dense half does not fit"
_TO_TRUST = (
    "allow its classes with torch.serialization.add_safe_globals, or, if you trust everybody who can write "
    "to the folder, give load weights_only=False"
)


def unwrap(state_dict: dict[str, Any]) -> dict[str, Any]:
    """Asks each module or other object for its state. That may be collective, so all ranks keep one order."""
    from torch.distributed.checkpoint.stateful import Stateful

    return {
        key: it.state_dict() if isinstance(it, Stateful) else it for key, it in sorted(state_dict.items())
    }


class Dense:
    def __init__(self, location: str) -> None:
        self._location, self._store = location, Store(location)
        self._is_local = "://" not in location

    def save(self, state: dict[str, Any], frozen: dict[str, str], ranks: Ranks) -> None:
        # They take a second to import.
        from torch.distributed.checkpoint.api import CheckpointException
        from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
        from torch.distributed.checkpoint.filesystem import FileSystemWriter
        from torch.distributed.checkpoint.state_dict_saver import save

        objects = []

        class Planner(DefaultSavePlanner):
            def resolve_data(self, write_item: Any) -> Any:
                if isinstance(data := super().resolve_data(write_item), io.BytesIO):
                    try:
                        read_plain(data.getvalue(), "cpu")
                    except pickle.UnpicklingError:
                        objects.append(write_item.index.fqn)
                return data

        class Writer(FileSystemWriter):
            def write_data(self, *args: Any) -> Any:
                return ranks.patiently(partial(super().write_data, *args))

        def write() -> None:
            with keep_rows(), warnings.catch_warnings(), self._staged() as folder:
                warnings.filterwarnings("ignore", "torch.distributed is disabled")
                try:
                    writer = Writer(folder)
                    save(state, storage_writer=writer, planner=Planner(), process_group=ranks.group)
                except CheckpointException as error:
                    raise SnapshotError(f"the dense half could not be saved: {error}") from error
            if ranks.own == 0:
                self._store.write(_FROZEN, json.dumps(frozen).encode())
            if objects:
                warnings.warn(
                    f"load will refuse {objects}, which are not plain data; {_TO_TRUST}", stacklevel=1
                )

        ranks.together(write)
        self._seal(ranks)

    @contextlib.contextmanager
    def _staged(self) -> Iterator[Path]:
        """Where PyTorch writes this rank's files."""
        if self._is_local:
            yield Path(self._location).absolute()
            return
        with tempfile.TemporaryDirectory() as folder:
            yield Path(folder)
            for file in Path(folder).iterdir():
                self._store.copy(file.name, folder)

    def frozen(self) -> Any:
        """What `save` was given, or None if an older release wrote the folder."""
        with contextlib.suppress(FileNotFoundError):
            return json.loads(self._store.read(_FROZEN))

    def discard(self) -> None:
        """For one that no snapshot names. It only takes room."""
        with contextlib.suppress(SnapshotError):
            parent, name = os.path.split(self._location)
            Store(parent).delete_folder(name)

    def contents(self) -> dict[str, Any]:
        """PyTorch's description of each value, by its key."""
        try:
            return dict(self._reader().read_metadata().state_dict_metadata)
        except Exception as error:
            raise SnapshotError(f"{_UNFIT}: {error}") from error

    def model_keys(self) -> set[str]:
        """Those of the saved tensors, apart from the optimizers', without which a model is still whole."""
        saved = self.contents()
        optimizers = {key.partition("param_groups.")[0] for key in saved if "param_groups." in key}
        theirs = tuple(it + part for it in optimizers for part in ("state.", "param_groups."))
        keys = {key for key, it in saved.items() if hasattr(it, "size") and not key.startswith(theirs)}
        return keys - _of_keyed_optimizers(keys)

    def read(self, state: dict[str, Any], ranks: Ranks, weights_only: bool = True) -> None:
        """Into the tensors of `state`."""
        from torch.distributed.checkpoint.api import CheckpointException
        from torch.distributed.checkpoint.state_dict_loader import load

        def read() -> None:
            try:
                load(state, storage_reader=reader, planner=_planner(weights_only), process_group=ranks.group)
            except CheckpointException as error:
                raise SnapshotError(str(error)) from error

        reader = ranks.together(self._reader)
        read_data = reader.read_data
        reader.read_data = lambda *args: ranks.patiently(partial(read_data, *args))
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "torch.distributed is disabled")
            ranks.together(read)

    @contextlib.contextmanager
    def loaded(self, state_dict: dict[str, Any], ranks: Ranks, weights_only: bool) -> Iterator[None]:
        """Loads in place, and takes that back if it fails or the block does.

        Only an object's own `load_state_dict` can tell whether a state fits it.
        """
        from torch.distributed.checkpoint.stateful import Stateful

        objects = {key: it for key, it in sorted(state_dict.items()) if isinstance(it, Stateful)}
        touched: list[str] = []

        def expect() -> None:
            for key, it in objects.items():
                if isinstance(it, torch.optim.Optimizer):
                    expect_saved_state(it, key, state[key], reader.read_metadata())

        def hand_over() -> None:
            for key, it in objects.items():
                touched.append(key)
                it.load_state_dict(state[key])

        def take_back() -> None:
            undo.apply()
            with keep_rows():
                for key in touched:
                    objects[key].load_state_dict(state[key])

        with contextlib.ExitStack() as on_failure:
            with keep_rows():
                try:
                    state, reader = ranks.together(lambda: (unwrap(state_dict), self._reader()))
                    undo = ranks.together(lambda: Undo(state))
                    on_failure.callback(take_back)
                    ranks.together(expect)
                    self.read(state, ranks, weights_only)
                    ranks.together(hand_over)
                except Exception as error:
                    raise SnapshotError(f"{_UNFIT}: {error}") from error
            yield
            on_failure.pop_all()
        state_dict.update({key: it for key, it in state.items() if key not in objects})

    def _reader(self) -> Any:
        from torch.distributed.checkpoint.filesystem import FileSystem, FileSystemReader

        store = self._store
        metadata = read_metadata(store.read(".metadata"))

        class Files(FileSystem):
            def concat_path(self, _: object, name: str) -> str:
                return name

            def create_stream(self, path: str, mode: str) -> Any:
                return store.open(path)

        reader = FileSystemReader(self._location)
        reader.fs, reader.read_metadata = Files(), lambda: metadata
        return reader

    def _seal(self, ranks: Ranks) -> None:
        def sum_share() -> dict[str, str]:
            names = sorted(self._store.list()[0])
            return {name: self._sha256(name) for name in names[ranks.own :: ranks.count]}

        sums = {name: it for share in ranks.gather(ranks.together(sum_share)) for name, it in share.items()}
        text = json.dumps(sums, indent=1).encode()
        ranks.together(lambda: self._write_seal(text) if ranks.own == 0 else None)

    def _write_seal(self, text: bytes) -> None:
        self._store.write(CHECKSUMS, text)
        if self._is_local:
            sync_name(Path(self._location, CHECKSUMS))

    def check(self, ranks: Ranks) -> None:
        """This rank's share of the files."""
        try:
            sums = json.loads(self._store.read(CHECKSUMS))
            for name in sorted(sums)[ranks.own :: ranks.count]:
                if self._sha256(name) != sums[name]:
                    raise ValueError(f"{name} does not match its checksum")
        except (OSError, ValueError) as error:
            raise SnapshotError(
                f"nothing was restored: the dense half is unfinished or damaged: {error}"
            ) from error

    def _sha256(self, name: str) -> str:
        digest = hashlib.sha256()
        with self._store.open(name) as file:
            while block := file.read(1 << 20):
                digest.update(block)
        return digest.hexdigest()


def _of_keyed_optimizers(keys: set[str]) -> set[str]:
    """TorchRec's save no `param_groups`, but only `state.<a parameter's name>.<a name of their own>`."""
    tails = {key.split(".", depth)[-1] for key in keys for depth in range(key.count(".") + 1)}
    names = {it for it in tails if it and not it.isdigit()}
    return {key for key in keys if f".{key}".partition(".state.")[2].rpartition(".")[0] in names}


def _planner(weights_only: bool) -> Any:
    from torch.distributed.checkpoint._traverse import set_element
    from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
    from torch.distributed.checkpoint.planner import LoadPlan, ReadItem

    class Planner(DefaultLoadPlanner):
        def create_local_plan(self) -> LoadPlan:
            # Checkpoints of 0.2.0 have no stand-ins, and no full rates.
            for key in self.state_dict.keys() - self.metadata.state_dict_metadata.keys():
                if is_stand_in(key) or key.rpartition(".")[2] in (FULL_RATE, SAVED_RATE):
                    del self.state_dict[key]
            # The full rate may have been saved in a group that the stand-ins have since left.
            for key, path in (self.metadata.planner_data or {}).items():
                if path[-1] in (FULL_RATE, SAVED_RATE) and key.rpartition(".")[0] + ".lr" in self.state_dict:
                    self.state_dict.setdefault(key, None)
                    self.mappings.setdefault(key, path)
            return super().create_local_plan()

        def load_bytes(self, read_item: ReadItem, value: io.BytesIO) -> None:
            key = read_item.dest_index.fqn
            try:
                loaded = read_plain(value.read()) if weights_only else torch.load(value, weights_only=False)
            except pickle.UnpicklingError as error:
                raise SnapshotError(f"{key!r} is not plain data; {_TO_TRUST}") from error
            set_element(self.original_state_dict, self.mappings[key], loaded)

    return Planner()
