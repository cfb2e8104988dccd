"""`save` and `load` take a path and a timeout as a snapshot does."""

from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

from embedps import _snapshots
from embedps.torch import Embedding, _ownership, load, save
from torch_loops import counter as counter


@pytest.mark.parametrize("path", ["~/x", "a::b"])
def test_a_local_path_is_taken_literally(
    client: embedps.Client, counter: Embedding, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, path: str
) -> None:
    monkeypatch.chdir(tmp_path)
    save({"model": counter}, path, client, metadata=7).result(PATIENCE_S)
    assert load({"model": counter}, path, client) == client.restore(tmp_path / path) == 7


def test_the_timeout_counts_for_the_names_of_tables(
    client: embedps.Client, counter: Embedding, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    names_of, timeouts = _snapshots.names_of, set()

    def note(tables: Any, timeout: float = _snapshots.PATIENCE_S) -> list[str]:
        timeouts.add(timeout)
        return names_of(tables, timeout)

    for module in _snapshots, _ownership:
        monkeypatch.setattr(module, "names_of", note)
    save({"model": counter}, tmp_path, client, tables=[counter.table], timeout=77).result(PATIENCE_S)
    load({"model": counter}, tmp_path, client, tables=[counter.table], timeout=77)
    assert timeouts == {77}
