"""Names lead to the wrong node, seeds are spelled in other ways, and `init` is asked at a bad time."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad
from network import PORT, shell
from waiting import elapse
from web import get

ONE = np.ones((1, 1), np.float32)
# How long a name stays wrong.
MISTAKE_S = 1.5


class Hosts:
    """The hosts file of an `isolated` test and its processes. Give its `attach` as `prepare`."""

    def __init__(self, folder: Path) -> None:
        self.file = folder / "hosts"
        self.ips: dict[Node, str] = {}
        self.file.touch()
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        (folder / "host.conf").write_text("multi on\n")
        for name in ("hosts", "nsswitch.conf", "host.conf"):
            shell(f"test ! -e /etc/{name} || mount --bind {folder / name} /etc/{name}")

    def attach(self, node: Node) -> None:
        self.ips[node] = f"127.0.1.{len(self.ips) + 1}"
        node.address = f"node{len(self.ips)}:{PORT}"
        node.listen = f"{self.ips[node]}:{PORT}"
        self.publish()

    def publish(self, mistakes: dict[Node, Node] | None = None) -> None:
        """A node has a short and a full name, which a mistake leads elsewhere. `service` leads to all."""
        lines = [f"{ip} service\n" for ip in self.ips.values()]
        for node in self.ips:
            name, ip = node.address.partition(":")[0], self.ips[(mistakes or {}).get(node, node)]
            lines.append(f"{ip} {name} {name}.example\n")
        self.file.write_text("".join(lines))


def clusters_of(cluster: Cluster) -> set[str | None]:
    """What each node says by itself."""
    asked = (
        cluster.run("status", "--json", "--address", node.address, check=False) for node in cluster.nodes
    )
    return {json.loads(done.stdout or "{}").get("cluster") for done in asked}


def rejoin(cluster: Cluster, joins: dict[Node, list[Node]]) -> None:
    """Starts the nodes of a cluster that does not exist yet again, each with a `--join` of its own."""
    for node in cluster.nodes:
        node.wipe()
    for node, seeds in joins.items():
        node.join = ",".join(seed.address for seed in seeds)
        node.start()


@pytest.mark.isolated
def test_two_nodes_restart_with_each_others_ip_addresses(
    start_cluster: StartCluster, start_load: StartLoad, tmp_path: Path
) -> None:
    hosts = Hosts(tmp_path)
    cluster = start_cluster(prepare=hosts.attach)
    load, (_, one, other) = start_load(cluster, through_outages=True), cluster.nodes
    one.kill()
    other.kill()
    one.listen, other.listen = other.listen, one.listen
    one.start()
    other.start()
    elapse(MISTAKE_S, "the time that the names are wrong")
    hosts.publish({one: other, other: one})
    cluster.wait_healthy()
    load.finish()


@pytest.mark.isolated
@pytest.mark.parametrize("names", [1, 2])
def test_names_that_lead_to_another_node_for_a_moment_cost_no_voter(
    start_cluster: StartCluster, start_load: StartLoad, tmp_path: Path, names: int
) -> None:
    hosts = Hosts(tmp_path)
    cluster = start_cluster(4, prepare=hosts.attach)
    load, victims = start_load(cluster, through_outages=True), cluster.nodes[:names]
    hosts.publish(dict.fromkeys(victims, cluster.nodes[3]))
    for node in victims:
        # Its names are looked up when its connections end.
        node.restart()
        elapse(MISTAKE_S, "the time that the names are wrong")
    hosts.publish()
    assert [node["counters"]["copies"] for node in cluster.wait_healthy()["nodes"]] == [0] * 4
    assert f"leads to another node, {cluster.nodes[3]}" in cluster.logs()
    load.finish()


@pytest.mark.isolated
def test_a_worker_looks_a_name_up_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    hosts = Hosts(tmp_path)
    cluster = start_cluster(shards=1, prepare=hosts.attach)
    with cluster.connect() as client:
        client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    leader = cluster.leader(0)
    other = next(node for node in cluster.nodes if node is not leader)
    for steps, seed in enumerate([other, leader], 1):
        hosts.publish({leader: other})
        with embedps.connect(seed.address, timeout=PATIENCE_S) as client:
            table = client.table("t")
            ack = table.push([7], ONE)
            elapse(MISTAKE_S, "the time that the name is wrong")
            hosts.publish()
            ack.result(PATIENCE_S)
            assert table.pull([7]) == -steps


@pytest.mark.isolated
def test_a_survey_looks_a_name_up_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The status page runs the code of the commands, and keeps its connections between surveys."""
    hosts = Hosts(tmp_path)
    cluster = start_cluster(prepare=hosts.attach)
    watcher, victim, other = cluster.nodes
    watcher.arguments += ["--http", "127.0.0.1:7480"]
    watcher.restart()
    cluster.wait_healthy()

    def is_up() -> bool:
        nodes = json.loads(get("http://127.0.0.1:7480/status.json")[1])["nodes"]
        return any(node["address"] == victim.address and node["up"] for node in nodes)

    hosts.publish({victim: other})
    assert not is_up()
    hosts.publish()
    eventually(is_up, "the node to be seen again")


@pytest.mark.isolated
@pytest.mark.parametrize(
    "hosts_given", [["127.0.1.1", "127.0.1.2", "127.0.1.3"], ["node2.example"], ["service"]]
)
def test_a_seed_may_be_spelled_in_any_way(
    start_cluster: StartCluster, tmp_path: Path, hosts_given: list[str]
) -> None:
    hosts, seeds = Hosts(tmp_path), ",".join(f"{host}:{PORT}" for host in hosts_given)

    def prepare(node: Node) -> None:
        hosts.attach(node)
        node.join = seeds

    cluster = start_cluster(prepare=prepare, init_arguments=["--address", seeds])
    cluster.environment["EMBEDPS_ADDRESS"] = seeds
    cluster.add_node()
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "the new node to join")
    assert [node["address"] for node in cluster.wait_settled()["nodes"]] == [
        it.address for it in cluster.nodes
    ]
    with embedps.connect(seeds, timeout=PATIENCE_S) as client:
        client.table("t", dim=1).push([7], ONE).result(PATIENCE_S)


def test_a_node_says_that_it_cannot_reach_its_seed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2, init_arguments=None)
    node, seed = cluster.nodes
    rejoin(cluster, {node: [seed]})
    eventually(lambda: f"cannot reach {seed} in --join" in node.log.read_text(), "a complaint")


def test_a_sole_seed_that_returns_empty_after_the_grace_period_rejoins(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4, init_arguments=None)
    seed = cluster.nodes[0]
    rejoin(cluster, {node: [seed] for node in cluster.nodes})
    cluster.init("--grace", "2s")
    before = cluster.status()["cluster"]
    seed.wipe()
    eventually(lambda: len(cluster.status()["nodes"]) == 3, "the seed to be forgotten")
    seed.start()
    again = cluster.run("init", "--address", seed.address, "--nodes", "3", "--shards", "4", check=False)
    assert again.returncode != 0 and "already belongs" in again.stderr
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "the seed to join")
    assert clusters_of(cluster) == {before}


def test_two_inits_at_once_make_one_cluster(start_cluster: StartCluster) -> None:
    """Each of two seeds hears enough nodes, and knows nothing of the other."""
    cluster = start_cluster(4, init_arguments=None)
    one, other, *rest = cluster.nodes
    rejoin(cluster, {one: [one], other: [other]} | {node: [one, other] for node in rest})

    def init(seed: Node) -> str:
        shape = ["--nodes", "3", "--shards", "4", "--timeout", str(PATIENCE_S)]
        done = cluster.run("init", "--address", seed.address, *shape, check=False)
        return done.stderr if done.returncode else "done"

    with ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(init, [one, other]))
    assert outcomes.count("done") == 1 and any("already belongs" in it for it in outcomes), outcomes
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "all to join")
    assert len(clusters_of(cluster)) == 1


def test_addresses_of_two_clusters_are_an_error(start_cluster: StartCluster) -> None:
    one, other = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    both = f"{one.address},{other.address}"
    for command in (["status"], ["verify"], ["tables", "drop", "t"], ["recover", "--yes"]):
        done = one.run(command[0], "--address", both, *command[1:], check=False)
        assert done.returncode != 0 and "two clusters" in done.stderr, command

    def is_refused(client: embedps.Client | None = None) -> bool:
        try:
            if client:
                client.table("t", dim=1)
            else:
                embedps.connect(both, timeout=PATIENCE_S).close()
        except embedps.ConnectError as error:
            return "two clusters" in str(error)
        return False

    eventually(is_refused, "`connect` to fail")
    other.nodes[0].kill()
    with embedps.connect(both, timeout=PATIENCE_S) as client:
        assert not is_refused(client)
        other.start()
        eventually(lambda: is_refused(client), "the client to see the other cluster")


def test_init_refuses_addresses_that_include_a_cluster(start_cluster: StartCluster) -> None:
    empty, old = start_cluster(1, init_arguments=None), start_cluster(1, replicas=1)
    both = f"{empty.address},{old.address}"
    done = empty.run("init", "--address", both, "--nodes", "1", "--replicas", "1", check=False)
    assert done.returncode != 0 and "already belongs" in done.stderr
    assert clusters_of(empty) == {None}
