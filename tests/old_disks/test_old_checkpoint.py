"""A replica whose checkpoint is older than its log says neither votes nor answers."""

import contextlib
import time

import numpy as np
import pytest

import embedps
from cluster import StartCluster, eventually
from handles import carried_over

DIM = 64


@pytest.mark.parametrize(
    "old_files",
    [["*/0.checkpoint"], ["*/0.checkpoint", "*/catalog.checkpoint"], ["*/*.checkpoint", "log/*"]],
    ids=["of_the_shard", "of_the_shard_and_the_catalog", "backup_unpacked_over_the_folder"],
)
def test_old_checkpoints_on_one_disk_neither_lose_a_push_nor_halt_the_shard(
    start_cluster: StartCluster, old_files: list[str]
) -> None:
    """A and B save a push while C is down. Only B's checkpoints go back, and A is paused."""
    cluster = start_cluster(shards=2, serve_arguments=["--log-limit", "1MiB"])
    a, b, c = cluster.nodes
    with cluster.connect() as client:
        table = client.table("t", DIM)
        ids = np.arange(2000)
        cold, busy = (ids[table.shard_of(ids) == shard] for shard in (0, 1))

        def turn_log_over() -> None:
            """Afterwards, only checkpoints hold what the other groups have logged."""
            for _ in range(15):
                table.push(busy, np.ones((len(busy), DIM), np.float32)).result()

        table.push(cold, np.zeros((len(cold), DIM), np.float32)).result()
        turn_log_over()
        cluster.verify()
        b.pause()
        old = {file: file.read_bytes() for pattern in old_files for file in b.data.glob(pattern)}
        b.resume()
        c.kill()
        table.push(cold, -np.ones((len(cold), DIM), np.float32)).result()
        turn_log_over()
        b.kill()
        a.pause()

    for file, content in old.items():
        file.write_bytes(content)
    b.start()
    c.start()
    deadline, has_read_old_rows = time.monotonic() + 12, False
    with cluster.connect() as client:
        # If B's checkpoint of the catalog is old too, no table can be opened by name.
        table = carried_over(table, client)
        while time.monotonic() < deadline and not has_read_old_rows:
            with contextlib.suppress(embedps.ShardUnavailable):
                has_read_old_rows = (table.pull(cold, timeout=1) != 1).any()
            time.sleep(0.1)
    assert not has_read_old_rows, "a pull lacks a push that was acknowledged seconds earlier"

    a.resume()

    def outcome() -> str:
        text = cluster.run("status", check=False).stdout
        return text if "HALTED" in text or "is healthy" in text else ""

    is_halted = "HALTED" in eventually(outcome, "a healthy cluster")
    assert not is_halted, "old files on one disk of three have halted the shard"
    with cluster.connect() as client:
        assert (client.table("t").pull(cold) == 1).all(), "an acknowledged push is lost"
