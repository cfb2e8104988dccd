"""The counts for admission do not fill the disks."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from small_disks import mount
from snapshots import count


@pytest.mark.open_bug("Moves, very large pushes and admission counts can fill the disks", always=False)
@pytest.mark.isolated
@pytest.mark.parametrize("candidates", [2**23, pytest.param(2**18, id="control")])
def test_waiting_ids_do_not_stop_all_pushes(
    start_cluster: StartCluster, mounts: list[Path], candidates: int
) -> None:
    """Neither the table nor its pushes are refused. The counts fill the disks, and a drop does
    not help."""
    cluster = start_cluster(
        serve_arguments=["--memory-limit", "2GiB"], prepare=lambda node: mount(node, 200, mounts)
    )
    client = cluster.connect()

    def is_answered(ack: embedps.Handle[None]) -> bool:
        try:
            ack.exception(15)
        except TimeoutError:
            return False
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
        return True

    try:
        plain = client.table("plain", 4)
        count(plain, np.arange(100)).result(PATIENCE_S)
        try:
            table = client.table("t", 4, lifetime=embedps.Lifetime(admit_after=3, candidates=candidates))
        except embedps.Error:
            assert candidates > 2**18
            return
        for first in range(0, 6_000_000, 50_000):
            if not is_answered(count(table, np.arange(first, first + 50_000))):
                break
        if not is_answered(update := count(plain, np.arange(100))):
            with suppress(embedps.ShardUnavailable):
                client.drop_table("t", 10)
            relief = "helps" if is_answered(update) else "does not help"
            pytest.fail(f"a table without a row has filled the disks, so updates wait; a drop {relief}")
    finally:
        with suppress(embedps.Error):
            client.close(0)
