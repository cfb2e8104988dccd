"""The second try of `recover --force` keeps all that the first one was to keep."""

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_from_snapshot import first_to_log
from test_recover_plans import IDS, add, counts, recovering, values, wait_for_line
from test_regrowth import MINUS_ONES, impatient
from test_rollbacks import reboot_onto, save

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def test_a_second_try_gives_up_no_push_that_the_plan_has_kept(start_cluster: StartCluster) -> None:
    """Two disks have lost writes, so the plan chooses the third. Its node restarts without its volume."""
    cluster = start_cluster(shards=1)
    *two, chosen = cluster.nodes
    with cluster.connect() as client:
        client.table("ballast", 64).load(np.zeros((300_000, 64), np.float32))
    add(cluster, 5)
    disks = save(two)
    add(cluster, 20)
    cluster.verify()
    chosen.kill()
    for node in two:
        node.restore_disk(disks[node])
    cluster.start()
    eventually(lambda: "loading" not in str(cluster.status()["shards"]).lower(), "the nodes to load")
    with recovering(cluster, "--force", "0", "--timeout", "30") as recover:
        wait_for_line(chosen, "starting the group anew", "shard=0")
        volume = chosen.save_disk()
        chosen.wipe()
        chosen.start()
        said = recover.communicate(timeout=PATIENCE_S)[0]
    chosen.restore_disk(volume)
    chosen.start()
    if recover.returncode:
        cluster.run("recover", "--yes")
    assert values(cluster, timeout=20) == {25}, said


def test_no_worker_halts_a_shard_that_went_back_at_the_second_try(start_cluster: StartCluster) -> None:
    """The volumes go back to before a `recover`. The shard's chosen node loses its disk in the last step."""
    cluster = start_cluster(shards=1)
    with impatient(cluster) as client:
        client.table("ballast", 64).load(np.zeros((300_000, 64), np.float32))
        table = counts(client)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        cluster.verify()
        volumes = save(cluster.nodes)
        cluster.run("recover", "--force", "0", "--yes")
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        for node in cluster.nodes:
            node.stop()
            node.log.write_text("")
        reboot_onto(volumes)
        eventually(lambda: cluster.status()["shards"][0]["leader"], "the nodes to load")
        with recovering(cluster, "--force", "all", "--timeout", "30") as recover:
            chosen = first_to_log(cluster, "as the operator ordered shard=0")
            chosen.wipe()
            chosen.start()
            recover.communicate(timeout=PATIENCE_S)
        if recover.returncode:
            cluster.run("recover", "--force", "all", "--yes")
        cluster.wait_healthy()
        assert set(table.pull(IDS, 20).flat) == {1}
