"""Someone on call finds the slow node and the hot shard, from `status`, the page or a worker's stats."""

import copy
import http.server
import json
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import StartCluster, eventually
from waiting import elapse
from web import browse, get, needs, open_http

HOT_ID = 2**63 + 12345
HOSTILE_NAME = "<img src=x onerror=document.write(1)>"


@contextmanager
def repeating(step: Callable[[], object]) -> Iterator[None]:
    stopping = threading.Event()

    def repeat() -> None:
        while not stopping.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def body(document: str) -> str:
    return document[document.index("<header") : document.index("<script")]


def test_a_hot_shard_is_named_to_all_and_its_ids_only_for_the_key(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    needs("chromium")
    monkeypatch.setenv("EMBEDPS_TOKEN", "sesame")
    cluster, random = start_cluster(token="sesame", init_arguments=None), np.random.default_rng(0)
    url = open_http(cluster)[0]
    cluster.init(shards=6)
    key = cluster.run("status", "--page-key").stdout.strip()
    with cluster.connect() as client:
        table, hot_id = client.table(HOSTILE_NAME, dim=2), np.array([HOT_ID], np.uint64)
        (shard,), ids = table.shard_of(hot_id), np.arange(1_000_000, dtype=np.uint64)
        crowd = ids[table.shard_of(ids) == shard]

        def step() -> None:
            table.pull(np.concatenate([random.choice(ids, 300), hot_id, random.choice(crowd, 600)]))
            elapse(0.01, "the worker's pace")

        def is_found() -> bool:
            code, text = get(f"{url}/status.json", key)
            return code == 200 and str(HOT_ID) in text and f"shard {shard} is hot" in text

        with repeating(step):
            eventually(is_found, "the hot shard and its ID")
            assert [at["id"] for at in cluster.status()["shards"] if at["hot"]] == [shard]
            text = cluster.run("status").stdout
            assert f"! shard {shard} is hot" in text and re.search(rf"HOTTEST ID.*\n{HOT_ID} ", text)

            for guess in (None, "sesame", key[:-1], key + "0"):
                assert json.loads(get(f"{url}/status.json", guess)[1])["hot_ids"] is None
            stranger, operator = body(browse(url)), body(browse(f"{url}/#key={key}"))
    assert f"shard {shard} is hot" in stranger and f'class="odd" title="shard {shard}: hot' in stranger
    assert str(HOT_ID) not in stranger and str(HOT_ID) in operator
    assert "&lt;img src=x" in operator and "<img" not in operator


def test_a_slow_node_is_named_by_status_and_by_the_worker(start_cluster: StartCluster) -> None:
    cluster = start_cluster(init_arguments=None)
    urls = open_http(cluster)
    cluster.init()
    slow = cluster.nodes[1]

    def stutter() -> None:
        slow.pause()
        elapse(0.15, "the length of a stall")
        slow.resume()
        elapse(0.01, "the time between stalls")

    def hedges(url: str) -> int:
        return sum(map(int, re.findall(r"\nembedps_hedges_total (\d+)", get(f"{url}/metrics")[1])))

    def step() -> None:
        table.pull(np.arange(100))
        elapse(0.005, "the worker's pace")

    def is_blamed() -> bool:
        worst = client.stats()["slowest_nodes"][:1]
        return bool(worst and worst[0]["address"] == slow.address and worst[0]["hedged"])

    with cluster.connect() as client:
        table = client.table("t", dim=2)
        assert client.stats()["pull_wait_s"] == 0
        with repeating(stutter), repeating(step):
            eventually(lambda: f"! {slow} is slow" in cluster.run("status").stdout, "status to name it")
            eventually(lambda: [at["slow"] for at in cluster.status()["nodes"]].count(True) == 1, "it alone")
            eventually(is_blamed, "the worker to name it")
        assert client.stats()["pull_wait_s"] > 0 and client.stats()["push_wait_s"] == 0
        eventually(
            lambda: 0 < sum(map(hedges, urls)) <= client.stats()["hedges"], "the servers to count hedges"
        )


def test_the_log_is_json_and_quiet_until_something_happens(start_cluster: StartCluster) -> None:
    cluster = start_cluster(init_arguments=None)
    cluster.environment["EMBEDPS_LOG_JSON"] = "1"
    witness, victim = cluster.nodes[:2]
    witness.kill()
    witness.log.write_text("")
    witness.start()
    cluster.init()
    before = witness.log.read_text()
    with embedps.connect(cluster.address) as client:
        table = client.table("t", dim=2)
        for _ in range(50):
            table.push(np.arange(100), table.pull(np.arange(100))).result()
    assert witness.log.read_text() == before

    victim.kill()
    eventually(lambda: f"cannot reach {victim}" in cluster.run("status").stdout, "the event in status")
    lines = [json.loads(line) for line in witness.log.read_text().splitlines()]
    assert (lines[0]["level"], lines[0]["address"]) == ("INFO", witness.address)


def enlarge(status: dict[str, Any], nodes: int, shards: int) -> dict[str, Any]:
    """A real status, made that of a large cluster with 30 nodes down, one slow and one shard hot."""
    random, status = np.random.default_rng(0), copy.deepcopy(status)
    names = [f"embedps-{nth}.embedps.ranking.svc:7400" for nth in range(nodes)]
    (node, *_), (shard, *_) = status["nodes"], status["shards"]

    def load(rows_per_s: float) -> dict[str, float]:
        return dict.fromkeys(shard["load"], rows_per_s * random.uniform(0.7, 1.3))

    status["nodes"] = [
        {**node, "address": name, "up": not 90 <= nth < 120, "slow": nth == 777, "load": load(4e6)}
        for nth, name in enumerate(names)
    ]
    status["shards"] = []
    for nth in range(shards):
        hosts = [status["nodes"][(nth + step * nodes // 3) % nodes] for step in range(3)]
        members = [{**shard["members"][0], "node": at["address"], "fresh": at["up"]} for at in hosts]
        healthy = all(at["up"] for at in hosts)
        if not healthy:
            members.append(
                {**members[0], "node": names[0], "voter": False, "phase": "copying", "progress": 0.4}
            )
        judged = {"healthy": healthy, "hot": nth == 1234, "load": load(2e7 if nth == 1234 else 2e6)}
        status["shards"].append({**shard, **judged, "id": nth, "members": members})
    return {**status, "healthy": False, "problems": [f"problem {nth}" for nth in range(100)]}


def test_the_page_stays_readable_with_a_thousand_nodes(start_cluster: StartCluster) -> None:
    needs("chromium")
    cluster = start_cluster(init_arguments=None)
    url = open_http(cluster)[0]
    cluster.init()
    measure = """<script>setTimeout(() => {
        const {scrollWidth, clientWidth, scrollHeight} = document.documentElement;
        const cell = document.querySelector("#nodes .odd").getBoundingClientRect();
        const measures = [scrollWidth - clientWidth, scrollHeight, cell.width, cell.bottom];
        document.documentElement.dataset.sizes = JSON.stringify(measures);
    }, 1000)</script>"""
    files = {"/": get(url)[1] + measure, "/status.json": json.dumps(enlarge(cluster.status(), 1000, 2000))}
    asked = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            asked.add(self.path)
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(files[self.path].encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        document = browse(f"http://127.0.0.1:{server.server_port}/")
        server.shutdown()
    assert asked == set(files) and not re.search(r"https?://", files["/"])
    overflow, height, cell_width, cell_bottom = json.loads(re.findall(r'data-sizes="(.*?)"', document)[0])
    assert overflow == 0 and height < 2000 and cell_width >= 10 and cell_bottom < 900
    assert document.count('rows/s"') == 1000 + 2000 + 1
    assert re.search(r">embedps-777</span></td><td[^>]*><span[^>]*>slow<", document)
    assert re.search(r">1234</td><td[^>]*><span[^>]*>hot<", document)
