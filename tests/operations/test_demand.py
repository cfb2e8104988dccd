"""An operator sees which clients and tables load the cluster."""

import json
import re
import subprocess
import sys
from contextlib import contextmanager

import numpy as np

from cluster import eventually
from token_holders import Holder
from web import browse, get, needs, open_http

HOSTILE_NAME = '<img src=x> "fill"\n\x1b[2J'
JOB = """
import sys, time, numpy as np, embedps
table, ids = embedps.connect().table(sys.argv[1], 2), np.arange(1000)
while True:
    table.pull(ids) if sys.argv[2] == "pull" else table.push(ids, np.ones((1000, 2), np.float32)).result()
    time.sleep(0.02)
"""


@contextmanager
def job(cluster, script, table, call, **environment):
    path = cluster.folder / script
    path.write_text(JOB)
    with subprocess.Popen(
        [sys.executable, "-u", path, table, call], env={**cluster.environment, **environment}
    ) as process:
        try:
            yield
        finally:
            process.kill()


def calls(items):
    """Whether each item pulls, and whether it pushes."""
    return {it["name"]: tuple(rate > 0 for rate in it["load"].values()) for it in items}


def test_status_the_page_and_the_metrics_name_the_jobs_and_their_tables(start_cluster):
    needs("chromium")
    cluster = start_cluster(init_arguments=None)
    urls = open_http(cluster)
    cluster.init()
    with cluster.connect() as client:
        for name in "read", "filled", "idle":
            client.table(name, 2).load(np.ones((1000, 2), np.float32))
    shown = '<img src=x> "fill"  [2J'
    with (
        job(cluster, "rank.py", "read", "pull"),
        job(cluster, "rank.py", "read", "pull"),
        job(cluster, "fill.py", "filled", "push", EMBEDPS_CLIENT_NAME=HOSTILE_NAME),
    ):

        def status_of_the_jobs_alone():
            status = json.loads(get(f"{urls[0]}/status.json")[1])
            return calls(status["clients"]) == {"rank.py": (True, False), shown: (False, True)} and status

        status = eventually(status_of_the_jobs_alone, "the jobs' loads")
        text, page = cluster.run("status").stdout, browse(urls[0])
        metrics = "".join(get(f"{url}/metrics")[1] for url in urls)

    assert calls(status["tables"]) == {"read": (True, False), "filled": (False, True), "idle": (False, False)}
    assert [it["hosts"] for it in status["clients"]] == [["127.0.0.1"]] * 2
    assert [it["nodes"] for it in status["sets"]] == [sorted(node.address for node in cluster.nodes)]
    assert re.search(r"\nrank\.py +[1-9]\S* +0 ", text) and re.search(r"\nfilled +0 +[1-9]", text)
    assert f"\n{shown} " in text and "\x1b" not in text
    assert ">rank.py<" in page and "&lt;img src=x" in page and "<img" not in page
    for series in (
        'client_rows_per_second{client="rank.py",prefix="",kind="pull"}',
        'client_rows_per_second{client="<img src=x> _fill_  [2J",prefix="",kind="push"}',
        'table_rows_per_second{table="filled",kind="push"}',
    ):
        assert any(map(float, re.findall(rf"embedps_{re.escape(series)} (\S+)", metrics))), series


def test_a_team_sees_only_its_own_clients_and_tables(start_cluster):
    cluster = start_cluster(1, replicas=1)
    ads, feed = Holder(cluster, "ads."), Holder(cluster, "feed.")
    with (
        job(cluster, "bids.py", "ads.t", "push", EMBEDPS_TOKEN=ads.token),
        job(cluster, "secret_plan.py", "feed.t", "push", EMBEDPS_TOKEN=feed.token),
    ):
        eventually(lambda: len(cluster.status()["clients"]) == 2, "both jobs")
        assert {it["prefix"] for it in cluster.status()["clients"]} == {"ads.", "feed."}
        cluster.environment["EMBEDPS_TOKEN"] = ads.token
        seen = cluster.run("status", "--json").stdout
    assert calls(json.loads(seen)["clients"]).keys() == {"bids.py", "(others)"}
    assert "secret_plan" not in seen and "feed." not in seen
