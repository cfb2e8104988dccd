"""A generated Go client reads through the gateway what the native client reads, under the same promises."""

import base64
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from gateway import Failure, Ranker, ranker_program, start_gateway
from intruder import Authority, token
from load import ORACLE_IDS, STALENESS_S, WORKERS, StartLoad
from waiting import elapse

SECRET = secrets.token_hex(32)


@pytest.fixture(scope="module", autouse=True)
def built_ranker() -> None:
    ranker_program()


@pytest.fixture
def ranker(cluster: Cluster) -> Iterator[Ranker]:
    limits = "--max-ids=1000", "--max-response=1MiB"
    with start_gateway(cluster.environment, *limits) as gateway, gateway.ranker() as ranker:
        yield ranker


def code_of(ranker: Ranker, table: str) -> str:
    try:
        ranker.lookup({table: [7]}, timeout=2)
    except Failure as failure:
        return str(failure).partition(":")[0]
    return "OK"


def test_it_serves_the_rows_and_describes_itself(cluster: Cluster, client: embedps.Client, name: str) -> None:
    ids = np.random.default_rng(0).integers(2**64, size=300, dtype=np.uint64).repeat(2)
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        tables = [
            client.table(name, dim=64, init=embedps.Normal()),
            client.table(f"{name}-8", dim=5, wire="int8"),
        ]
        client.push_many({it: (ids[:200], np.ones((200, it.dim), np.float32)) for it in tables}).result(
            PATIENCE_S
        )
        elapse(STALENESS_S, "the bound on a pull's staleness")
        expected = [
            (*pair, np.full(600, True)) for pair in client.lookup_many(dict.fromkeys(tables, ids)).values()
        ]
        np.testing.assert_equal(ranker.lookup({it.name: ids for it in tables}), expected)
        assert {"name": name, "dim": 64} in ranker.call("ListTables", {})["tables"]

        service = "embedps.v1.Embeddings"
        eventually(lambda: ranker.call("Check", {"service": service}) == {"status": "SERVING"}, "good health")
        assert {"name": service} in ranker.call("Reflect", {"list_services": ""})["listServicesResponse"][
            "service"
        ]
        (file,) = ranker.call("Reflect", {"file_containing_symbol": service})["fileDescriptorResponse"][
            "fileDescriptorProto"
        ]
        # The field as the file has it: number 2, repeated, float.
        assert b"values\x18\x02\x20\x03\x28\x02" in base64.b64decode(file)

        lines = (
            'calls_total{code="Ok"} 2',
            'ids_total{outcome="found"} 400',
            'ids_total{outcome="absent"} 800',
        )
        assert {f"embedps_gateway_{line}" for line in lines} <= set(gateway.metrics().splitlines())
        gateway.process.terminate()
        assert gateway.process.wait(PATIENCE_S) == 0


def test_a_wrong_or_huge_call_is_told_why(ranker: Ranker, client: embedps.Client, name: str) -> None:
    client.table(name, dim=1024)
    for table, count, why in [
        ("nowhere" * 9000, 1, 'NotFound: there is no table "nowhere'),
        (name, 257, "ResourceExhausted: .* raise --max-response"),
        (name, 1001, "ResourceExhausted: .* raise --max-ids"),
        (name, 50_000, "OutOfRange: "),
    ]:
        with pytest.raises(Failure, match=why):
            ranker.lookup({table: np.arange(count)})
    assert [ranker.lookup({name: np.arange(count)})[0][0].shape for count in (0, 256)] == [
        (0, 1024),
        (256, 1024),
    ]
    assert ranker.lookup({}) == []


def test_a_name_leads_to_the_table_that_has_it(
    ranker: Ranker, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    def fill(table: str, *row: float) -> None:
        client.table(table, dim=len(row)).assign([7], np.array([row], np.float32)).result(PATIENCE_S)

    def await_row(*row: float) -> None:
        elapse(STALENESS_S, "the bound on a pull's staleness")
        assert ranker.lookup({name: [7]})[0][0].tolist() == [list(row)]

    fill(name, 1)
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    await_row(1)
    fill(f"{name}-b", 2, 2)
    for row in [(4, 4), (5,), (6, 6)]:
        client.rename_table(f"{name}-b", name, swap=True)
        fill(name, *row)
        await_row(*row)
    client.restore(tmp_path)
    await_row(1)
    client.drop_table(name)
    fill(name, 3)
    await_row(3)


def test_rows_are_fresh_through_a_crash_and_refused_without_a_majority(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster()
    load, pulls = start_load(cluster), []
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:

        def read_for_a_while() -> None:
            for _ in range(30):
                begin_ns = time.monotonic_ns()
                ((rows, _, _),) = ranker.lookup({load.name: ORACLE_IDS})
                got = {
                    "end_ns": time.monotonic_ns(),
                    "rows": ORACLE_IDS.tolist(),
                    "values": rows.ravel().tolist(),
                }
                pulls.append({"pull": {"worker": WORKERS, "begin_ns": begin_ns, **got}})
                load.advance(steps=1)

        read_for_a_while()
        cluster.leader(0).kill()
        read_for_a_while()
        with load.held():
            load.stopping.set()
            load.workers[0].history.extend(pulls)
        load.judge()

        next(node for node in cluster.nodes if node.is_running()).kill()
        elapse(STALENESS_S, "the bound on a pull's staleness")
        # On a machine that stalls, the deadline can pass before the gateway's answer arrives.
        codes: list[str] = []
        eventually(
            lambda: codes.append(code_of(ranker, load.name)) or codes[-1] != "DeadlineExceeded", "an answer"
        )
        assert codes[-1] == "Unavailable"
        ((rows, found, available),) = ranker.lookup({load.name: ORACLE_IDS}, skip=True)
        assert np.isnan(rows).all() and not found.any() and not available.any()
        next(node for node in cluster.nodes if node.is_running()).kill()
        eventually(lambda: ranker.call("Check", {}) == {"status": "NOT_SERVING"}, "bad health")


def test_callers_need_a_token_and_tls(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    secret_file, old = tmp_path / "secrets", secrets.token_hex(32)
    secret_file.write_text(f"{SECRET}\n{old}\n")
    monkeypatch.setenv("EMBEDPS_TOKEN_FILE", str(secret_file))
    files = Authority(tmp_path / "authority").issue(tmp_path / "files", monkeypatch)
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        client.table("users", dim=1)
    lasting, passing = token(cluster, "read").split()
    with start_gateway(cluster.environment) as gateway:
        with gateway.ranker() as plain:
            plain.token = lasting
            with pytest.raises(Failure, match="Unavailable"):
                plain.lookup({"users": [7]})
        with gateway.ranker(f"-ca={files}/ca.pem") as ranker:
            for ranker.token in "", "# a comment", lasting[:-8] + "0" * 8:
                with pytest.raises(Failure, match=r"Unauthenticated: .*embedps token"):
                    ranker.lookup({"users": [7]})
            for ranker.token in lasting, passing:
                assert len(ranker.lookup({"users": [7]})) == 1
            secret_file.with_suffix(".new").write_text(f"{SECRET}\n")
            secret_file.with_suffix(".new").replace(secret_file)
            eventually(lambda: code_of(ranker, "users") == "Unauthenticated", "the token to be withdrawn")

    own = shutil.copytree(files, tmp_path / "own")
    renewed = Authority(tmp_path / "other").issue(tmp_path / "renewed")
    with start_gateway(
        cluster.environment, "--anonymous", f"--tls-cert={own}/node.pem", f"--tls-key={own}/node.key"
    ) as gateway:
        shutil.copytree(renewed, own, dirs_exist_ok=True)
        with gateway.ranker(f"-ca={renewed}/ca.pem") as ranker:
            eventually(lambda: code_of(ranker, "users") == "OK", "the new certificate")


@pytest.mark.isolated
def test_without_a_secret_it_admits_only_its_user_on_loopback(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    assert "give --tls-cert" in cluster.run("gateway", "--listen", "0.0.0.0:7500", check=False).stderr
    with (
        start_gateway(cluster.environment) as gateway,
        gateway.ranker(user=65534) as stranger,
        gateway.ranker() as owner,
    ):
        with pytest.raises(Failure, match="Unauthenticated"):
            stranger.call("ListTables", {})
        assert owner.call("ListTables", {}) == {"tables": []}


def test_a_caller_reads_only_what_its_own_token_allows(
    cluster: Cluster, ranker: Ranker, client: embedps.Client
) -> None:
    for name in "ads.users", "feed.users":
        client.table(name, dim=1)
    assert len(ranker.lookup({"ads.users": [7], "feed.users": [7]})) == 2
    ranker.token = cluster.run("token", "--role=read", "--prefix=ads.").stdout.strip()
    assert ranker.call("ListTables", {}) == {"tables": [{"name": "ads.users", "dim": 1}]}
    assert len(ranker.lookup({"ads.users": [7]})) == 1
    with pytest.raises(Failure, match="NotFound"):
        ranker.lookup({"feed.users": [7]})
    ranker.token = cluster.run("token", "--role=read", "--expires=2s").stdout.strip()
    eventually(lambda: code_of(ranker, "feed.users") == "Unauthenticated", "the token to expire")


def test_answers_count_towards_its_memory_until_they_are_read(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    client.table(name, dim=256)
    with start_gateway(cluster.environment, "--max-response=1MiB") as gateway, gateway.ranker() as ranker:
        with ExitStack() as calls:
            for _ in range(8):
                calls.enter_context(gateway.unread_lookup(name, 1024))
            eventually(lambda: 'calls_total{code="Ok"} 8' in gateway.metrics(), "the answers")
            with pytest.raises(Failure, match="overloaded"):
                ranker.lookup({name: [7]})
        eventually(lambda: code_of(ranker, name) == "OK", "their room to be free")
        for _ in range(80):
            ranker.call("Lookup", {"keys": [{"table": name, "ids": [7] * 128}]}, quiet=True)
