"""Makes what other libraries have written survive a power cut. They sync no names, and some no files."""

import os
from collections.abc import Iterable
from pathlib import Path


def sync(paths: Iterable[Path]) -> None:
    """Files or folders."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def sync_name(path: Path) -> None:
    """Also those of the folders above, which may be as new."""
    sync(it for it in path.absolute().parents if os.access(it, os.R_OK | os.W_OK))
