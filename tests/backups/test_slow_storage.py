"""An upload or a download goes on for as long as it takes."""

import numpy as np
import pytest

from bucket import S3
from cluster import PATIENCE_S, StartCluster
from network import shell
from snapshots import remote as remote
from snapshots import s3 as s3


@pytest.mark.isolated
def test_a_snapshot_gets_over_a_narrow_link_to_s3(s3: S3, remote: str, start_cluster: StartCluster) -> None:
    """Eight files of 64 MiB share a link of 100 Mbit/s, on which they take 45 s. Their bytes keep moving."""
    cluster = start_cluster(1, shards=4, replicas=1, init_arguments=["--durability", "memory"])
    with cluster.connect() as client:
        table, random, mib = client.table("t", 256), np.random.default_rng(0), 8 * 62
        for ids in np.array_split(np.arange(mib * 1024), 1 + mib // 2):
            table.push(ids, random.random((len(ids), 256), np.float32), PATIENCE_S).result(PATIENCE_S)
    port = s3.hanging_endpoint.rpartition(":")[2]
    shell(
        "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb;"
        "tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000;"
        "tc qdisc add dev lo parent 1:1 tbf rate 100mbit burst 64k latency 100ms;"
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
    )
    cluster.environment["AWS_TIMEOUT"] = "20s"
    cluster.run("snapshot", remote)


def test_a_download_goes_on_however_often_it_is_cut_off(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    """The library for S3 gives up after ten times or three minutes."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        table, random = client.table("t", 256), np.random.default_rng(0)
        table.push(np.arange(1024), random.random((1024, 256), np.float32), PATIENCE_S).result(PATIENCE_S)
        rows = table.pull(np.arange(1024))
        cluster.run("snapshot", remote)
        client.drop_table("t")
        s3.most_bytes = 80 << 10
        cluster.run("restore", remote)
        assert np.array_equal(client.table("t").pull(np.arange(1024)), rows)
