"""`embedps upgrade` on a cluster of one release. `make promises` and the simulator raise the level."""

import json

from cluster import Cluster, eventually


def test_a_cluster_of_one_release_has_nothing_to_finalize(cluster: Cluster) -> None:
    level = cluster.wait_healthy()["level"]

    def all_answer() -> bool:
        upgrade = json.loads(cluster.run("upgrade", "status", "--json").stdout)
        assert (upgrade["level"], upgrade["ready_for"]) == (level, None)
        return all(node["levels"] and node["levels"]["newest"] == level for node in upgrade["nodes"])

    eventually(all_answer, "every node's levels")
    eventually(
        lambda: f"level {level}," in cluster.run("upgrade", "finalize", check=False).stdout, "finalize"
    )
