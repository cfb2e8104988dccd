"""A default timeout lasts while a call's bytes keep crossing a slow link to or from a healthy shard."""

import numpy as np
import pytest

from cluster import StartCluster
from embedps._timeouts import WhileServing
from wires import Proxies, worker
from wires import proxies as proxies

# It stands for the 30 s of a call without a timeout, as in tests/overload/test_busy_shards.py.
DEFAULT = WhileServing(3.0)
IDS, ROWS = np.arange(4000), np.ones((4000, 256), np.float32)


@pytest.mark.open_bug("One message that takes over 30 s to cross a link fails its call", always=False)
@pytest.mark.parametrize("call", ["close", "load", "pull"])
@pytest.mark.parametrize("crossing_s", [1, 6], ids=["control", "slow"])
def test_one_message_may_take_longer_than_the_default_timeout(
    start_cluster: StartCluster, proxies: Proxies, call: str, crossing_s: int
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        table = client.table("t", 256)
        proxies.bytes_per_s = proxies.answer_bytes_per_s = ROWS.nbytes / crossing_s
        if call == "close":
            table.push(IDS, ROWS)
            client.close(DEFAULT)
        elif call == "load":
            table.load(ROWS, timeout=DEFAULT)
        else:
            table.pull(IDS, DEFAULT)
