"""What the tests of series of snapshots share."""

import json
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster


def written(said: str) -> str:
    """The folder of the snapshot that a command says it has written."""
    return said.split(" to ")[1].split(" (part")[0]


def take(cluster, location, *arguments):
    """Adds an incremental snapshot if it can, and returns its folder."""
    return written(cluster.run("snapshot", str(location), "--incremental", *arguments).stdout)


def parent_of(folder):
    """The name of the snapshot that it builds on, if any."""
    manifest = json.loads(next(Path(folder).glob("_manifest-0-*")).read_text())
    return manifest.get("increment", {}).get("parent")


def size_of(folder):
    return sum(it.stat().st_size for it in Path(folder).iterdir())


def rows_of(table: embedps.Table):
    rows = table.scan(PATIENCE_S).read_all().to_pydict()
    assert len(set(rows["id"])) == len(rows["id"])
    return dict(zip(rows["id"], rows["vector"], strict=True))


def contents_of(cluster: Cluster, table, folder):
    """The rows with their state and use, and the admission counts, by way of a full snapshot."""
    parquet = pytest.importorskip("pyarrow.parquet")
    cluster.run("snapshot", str(folder), table)
    patterns = "*.parquet", "*.pushes"
    files = ([parquet.read_table(it).to_pylist() for it in folder.glob(pattern)] for pattern in patterns)
    return [{row.pop("id"): row for rows in each for row in rows} for each in files]
