"""Files beside snapshots, on a disk or in S3, through the code that writes the snapshots themselves."""

import os
from typing import BinaryIO

from embedps import _native
from embedps._snapshots import PATIENCE_S, Location


class Store:
    """A folder, which need not exist. Names may hold "/". A failure of the storage raises `SnapshotError`."""

    def __init__(self, path: Location, timeout: float = PATIENCE_S) -> None:
        self._path, self._timeout = os.fspath(path), timeout
        _native.check_location(self._path)

    def location(self, name: str) -> str:
        """As `client.snapshot` and `client.restore` take it."""
        return os.path.join(self._path, _checked(name))

    def write(self, name: str, data: bytes) -> None:
        """The file appears whole and durable, or not at all. It never replaces one."""
        self._check_written(name, self._native().write(_checked(name), data))

    def copy(self, name: str, source: str) -> None:
        """As `write`, from the file with the last part of that name in the folder `source`, of any size."""
        folder, _, file = _checked(name).rpartition("/")
        self._check_written(name, self._native(folder).copy(file, _native.Store(source, self._timeout)))

    def _check_written(self, name: str, is_written: bool) -> None:
        if not is_written:
            raise FileExistsError(f"{self.location(name)} exists, and has other contents")

    def open(self, name: str) -> BinaryIO:
        """For reading. A file in S3 is downloaded to a temporary one first."""
        descriptor = self._native().read(_checked(name))
        if descriptor is None:
            raise FileNotFoundError(f"there is no file {self.location(name)}")
        return os.fdopen(descriptor, "rb")

    def read(self, name: str) -> bytes:
        with self.open(name) as file:
            return file.read()

    def list(self, folder: str = "") -> tuple[dict[str, int], list[str]]:
        """The files directly in it with their sizes, and its subfolders."""
        files, subfolders = self._native(folder).list()
        return dict(files), subfolders

    def has_snapshot(self, folder: str) -> bool:
        """Whether all parts of a snapshot have been finished there."""
        return self._native(folder).has_snapshot()

    def delete(self, name: str) -> None:
        """Deletes a file, if it is there."""
        self._native().delete(_checked(name))

    def delete_folder(self, name: str) -> None:
        """Deletes all that is in it. An interruption leaves no damaged snapshot that looks finished."""
        self._native().delete_folder(_checked(name))

    def _native(self, folder: str = "") -> _native.Store:
        return _native.Store(self.location(folder) if folder else self._path, self._timeout)


def _checked(name: str) -> str:
    if {"", ".", ".."} & set(name.split("/")):
        raise ValueError(f"{name!r} is not the name of something inside the folder")
    return name
