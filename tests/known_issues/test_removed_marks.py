"""With its default of RemoveIPC=yes, systemd deletes a user's files in /dev/shm when they log out."""

import time

import pytest

import embedps
from cluster import StartCluster
from test_deleting import IDS, add


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("has_logged_out", [False, True], ids=["control", "logged-out"])
def test_a_mark_that_is_removed_comes_back_or_is_missed(
    start_cluster: StartCluster, has_logged_out: bool
) -> None:
    """No machine reboots here. One node is down, and the process of another restarts."""
    cluster = start_cluster()
    dead, restarted, _ = cluster.nodes
    if has_logged_out:
        for file in restarted.marks.iterdir():
            file.unlink(missing_ok=True)
    for _ in range(5):
        add(cluster, 1)
        time.sleep(1)
    if not cluster.status()["healthy"] or " mark" in restarted.log.read_text():
        return  # The operator has been told.
    dead.kill()
    assert restarted.stop() == 0
    restarted.start()
    try:
        with cluster.connect() as client:
            assert set(client.table("counts", timeout=40).pull(IDS, 40).ravel().tolist()) == {5}
    except embedps.ShardUnavailable as outage:
        pytest.fail(f"the mark was lost in silence, so a restart counted as a reboot: {outage}")
