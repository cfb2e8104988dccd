"""The files that checkpoints keep beside their snapshots behave alike on a disk and in S3."""

import random
from pathlib import Path
from typing import Any

import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S
from embedps._store import Store
from snapshots import counters, remote, s3

__all__ = ["remote", "s3"]  # fixtures


@pytest.mark.usefixtures("s3")
@pytest.mark.parametrize("is_local", [True, False], ids=["disk", "s3"])
def test_files_and_snapshots_are_written_listed_and_deleted(
    client: embedps.Client, name: str, tmp_path: Path, remote: str, is_local: bool
) -> None:
    store, large = Store(tmp_path / "new" if is_local else remote), bytes(range(256)) * 4096
    assert store.list() == ({}, [])
    for _ in range(2):
        store.write("note", b"first")
    with pytest.raises(FileExistsError):
        store.write("note", b"second")
    store.write("1/dense/large", large)
    assert (store.read("note"), store.read("1/dense/large")) == (b"first", large)

    ticket = client.cut(tables=counters(client, name))
    for nth in range(2):
        assert not store.has_snapshot("1")
        client.snapshot(store.location("1"), ticket=ticket, part=(nth, 2)).result(PATIENCE_S)
    assert store.has_snapshot("1") and store.list() == ({"note": 5}, ["1"])

    for _ in range(2):
        store.delete_folder("1")
        store.delete("note")
    assert store.list() == ({}, [])
    with pytest.raises(FileNotFoundError):
        store.read("note")
    for outside in "", "..", "/tmp":
        with pytest.raises(ValueError, match="inside the folder"):
            store.delete_folder(outside)


def test_nothing_is_deleted_through_a_link(tmp_path: Path) -> None:
    store = Store(tmp_path)
    for name in "old/file", "archive/file":
        store.write(name, b"kept")
    (tmp_path / "old/link").symlink_to(tmp_path / "archive")
    store.delete_folder("old")
    assert store.list() == ({}, ["archive"]) and store.read("archive/file") == b"kept"


def test_a_large_file_goes_to_s3_in_parts_and_replaces_none(s3: S3, remote: str, tmp_path: Path) -> None:
    """This storage takes 20 MiB in a request, where Amazon's takes 5 GiB. It fails one part at first."""
    store, contents, faults = Store(remote), random.randbytes(40 << 20), iter(["reset"])

    def fault(request: dict[str, Any]) -> str | None:
        if int(request.get("CONTENT_LENGTH") or 0) > 20 << 20:
            return "400 EntityTooLarge"
        return next(faults, None) if "partNumber=2" in request["QUERY_STRING"] else None

    s3.fault = fault
    (tmp_path / "large").write_bytes(contents)
    for _ in range(2):
        store.copy("dense/large", str(tmp_path))
    (tmp_path / "large").write_bytes(contents[::-1])
    with pytest.raises(FileExistsError):
        store.copy("dense/large", str(tmp_path))
    assert store.read("dense/large") == contents and "<Upload>" not in s3.call("GET", "?uploads")
