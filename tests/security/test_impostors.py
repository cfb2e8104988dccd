"""No damaged file and no answer of a node lets anybody pass for somebody else."""

import shutil
import ssl
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from intruder import AS_OWNER, AS_TRAINER, Authority, prove, token
from raw import Raw, frame, text, var
from test_security import SECRET
from waiting import elapse


def one_node(start: StartCluster, use: pytest.MonkeyPatch, limit_mib: int, shards: int = 1) -> Cluster:
    """This process's clients get a train token."""
    limit = ["--memory-limit", f"{limit_mib}MiB"]
    cluster = start(1, replicas=1, shards=shards, token=SECRET, serve_arguments=limit)
    use.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    return cluster


@pytest.mark.parametrize("restart", [False, True], ids=["control", "one-restart"])
def test_running_nodes_keep_their_certificates_when_a_peer_restarts_with_a_bad_one(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, restart: bool
) -> None:
    """A renewal puts a certificate with the wrong name on all nodes, and they keep the old one.
    One of them then restarts. The other two must go on with the old one, and so must the cluster."""
    authority = Authority(tmp_path / "authority")
    live = authority.issue(tmp_path / "live", monkeypatch)
    cluster = start_cluster(token=SECRET)
    misnamed = authority.issue(tmp_path / "misnamed", name="DNS:elsewhere.invalid")
    for name in ("node.key", "node.pem"):
        shutil.copy(misnamed / name, live / name)
    eventually(lambda: all("lacks the node's name" in it.log.read_text() for it in cluster.nodes), "refusals")

    def is_trusted(node: Node) -> bool:
        context = ssl.create_default_context(cafile=authority.certificate)
        with suppress(ssl.SSLError), context.wrap_socket(node.dial(), server_hostname="127.0.0.1"):
            return True
        return False

    assert all(map(is_trusted, cluster.nodes))
    if restart:
        cluster.nodes[2].restart()
    elapse(5, "a watch that they take no bad certificate")
    assert [is_trusted(node) for node in cluster.nodes[:2]] == [True, True]


def test_a_file_of_zeros_opens_no_node_to_strangers(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    """The file of secrets keeps its length and loses its contents, as a crash of its writer can leave it.
    The node must keep its secret, and let in nobody who has none."""
    (file := tmp_path / "secrets").write_text(SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(file))
    (node,) = start_cluster(1, replicas=1).nodes

    def lets_in(secret: str) -> bool:
        with node.dial() as connection:
            return prove(connection, secret, AS_OWNER)

    assert (lets_in(SECRET), lets_in("")) == (True, False)
    file.write_bytes(bytes(len(SECRET)))
    elapse(4, "a watch that it takes no secret of zeros")
    eventually(lambda: "the old credentials stay" in node.log.read_text(), "the node to read the file")
    assert (lets_in(SECRET), lets_in("")) == (True, False)


def test_a_train_token_cannot_push_as_another_worker_without_fencing_it(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Another process looks a writer up, and sends an empty batch with a high number under the key that it
    is told. The writer's next batch must then be applied or fail, and not be dropped and called saved."""
    cluster = one_node(start_cluster, monkeypatch, 512)
    ones = np.ones((1, 1), np.float32)
    with suppress(embedps.Fenced), embedps.connect(cluster.address, writer="w") as worker:
        table = worker.table("t", dim=1)
        table.push([7], ones, batch=0).result(PATIENCE_S)
        with Raw(cluster.nodes[0], token(cluster, "train"), AS_TRAINER) as other:
            page = other.ask(frame(var(25, 0, 0) + text("w")))
            page.number(), page.number(), page.take(page.number())
            holder = page.number() if page.number() else 0
            table_id, session = other.table_id("t"), other.open_session(0)
            writer = var(1) + text("w") + holder.to_bytes(8, "little") + var(1, 10**9, 1, table_id, 0)
            other.ask(frame(var(1, 0) + session + var(0, 0) + writer + var(0, table_id), b""))
        table.push([7], ones, batch=1).result(PATIENCE_S)
        assert table.pull([7]).item() == -2
