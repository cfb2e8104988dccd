"""A default timeout lasts while a call's bytes keep crossing a slow link to or from a healthy shard."""

import numpy as np
import pytest

from cluster import StartCluster
from embedps._timeouts import WhileServing
from wires import Proxies, worker
from wires import proxies as proxies

# It stands for the 30 s of a call without a timeout. A client counts its bytes every two seconds.
DEFAULT, CROSSING_S = WhileServing(5.0), 10
IDS, ROWS = np.arange(4000), np.ones((4000, 256), np.float32)


@pytest.mark.parametrize("call", ["close", "load", "pull"])
def test_one_message_may_take_longer_than_the_default_timeout(
    start_cluster: StartCluster, proxies: Proxies, call: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        table = client.table("t", 256)
        proxies.bytes_per_s = proxies.answer_bytes_per_s = ROWS.nbytes / CROSSING_S
        if call == "close":
            table.push(IDS, ROWS)
            client.close(DEFAULT)
        elif call == "load":
            table.load(ROWS, timeout=DEFAULT)
        else:
            table.pull(IDS, DEFAULT)
