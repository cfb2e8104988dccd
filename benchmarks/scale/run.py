"""What a large cluster costs, as far as one machine can show it. Prints Markdown.

    python3 benchmarks/scale/run.py idle|growth|fan-out|crowd

It needs `make build`, and `ss` from iproute2. `growth` starts 512 nodes, which take some 15 GB and 8 cores.
On a busy machine waits mean nothing, and late answers add to the messages.
"""

import argparse
import time
from collections.abc import Iterable, Sequence
from statistics import mean, median

from fleet import Usage, await_steps, fleet, verdict, watch

# Outlasts a node's first announcements, which go to more nodes than the later ones.
SETTLE_S = 12
WATCH_S = 10
# Nodes, shards, workers and IDs a step. Each has a dozen or two rows a part, as a step over 600 shards has.
SHAPES = [(128, 512, 1, 16_384), (60, 60, 2, 2400), (12, 12, 100, 280)]


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def cell(value: object) -> str:
        return f"{value:,.{1 if value < 100 else 0}f}" if isinstance(value, float) else str(value)

    print("|", " | ".join(header), "|\n" + "|---" * len(header) + "|", flush=True)
    for row in rows:
        print("|", " | ".join(map(cell, row)), "|", flush=True)


def column(usages: Sequence[Usage], name: str) -> list[float]:
    return [float(usage[name]) for usage in usages]


def idle() -> None:
    """512 shards of 3 replicas on 128 nodes, with no client."""
    with fleet(128, 512) as cluster:
        time.sleep(SETTLE_S)
        nodes = watch(cluster.pids, WATCH_S)
    print(f"Healthy {cluster.healthy_after_s:.1f} s after `init` began.\n")
    figures = {
        "% of a core": [cpu_ms / 10 for cpu_ms in column(nodes, "cpu_ms")],
        "wake-ups a second": column(nodes, "wakeups"),
        "packets sent a second": column(nodes, "packets"),
    }
    table(["", "median node", "busiest node"], ([name, median(of), max(of)] for name, of in figures.items()))


def growth() -> None:
    """An idle node, the catalog's leader and one stepping client, as the cluster grows. 4 shards a node."""

    def rows() -> Iterable[Sequence[object]]:
        for size in [8, 32, 128, 512]:
            with fleet(size, 4 * size) as cluster:
                time.sleep(SETTLE_S)
                nodes = watch(cluster.pids, WATCH_S)
                bench = cluster.bench(
                    "--rows", 10**6, "--workers", 1, "--period", "1s", "--seconds", 2 * WATCH_S
                )
                await_steps(bench)
                time.sleep(3)
                [client] = watch([bench.pid], WATCH_S)
                verdict(bench)
            names = ["cpu_ms", "data_packets", "bytes", "connections", "resident_mib"]
            # It talks to every node, so it has the most connections, unless a node of --join ties with it.
            leader = max(nodes, key=lambda node: (node["connections"] > size, node["data_packets"]))
            yield [size, "median node", *(median(column(nodes, name)) for name in names)]
            yield [size, "catalog's leader", *(float(leader[name]) for name in names)]
            yield [size, "client, a step a second", *(float(client[name]) for name in names)]

    header = [
        "nodes",
        "process",
        "CPU ms/s",
        "messages sent/s",
        "bytes sent/s",
        "connections",
        "resident MiB",
    ]
    table(header, rows())


def fan_out(shapes: Sequence[tuple[int, int, int, int]] = SHAPES) -> None:
    """Steps whose parts are tiny: from a client's side, and from a server's with many clients."""

    def rows() -> Iterable[Sequence[object]]:
        for nodes, shards, workers, ids in shapes:
            with fleet(nodes, shards) as cluster:
                job = [
                    "--rows",
                    300_000,
                    "--workers",
                    workers,
                    "--ids-per-step",
                    ids,
                    "--seconds",
                    2 * WATCH_S,
                ]
                bench = cluster.bench(*job)
                await_steps(bench)
                time.sleep(4)
                client, *servers = watch([bench.pid, *cluster.pids], WATCH_S)
                speed = verdict(bench)["speed"]
            steps_per_s = speed["rows_per_s"] / speed["rows_per_step"]
            shape = f"{nodes} x {shards}, {workers} workers ({steps_per_s:.0f} steps/s)"
            names = ["data_packets", "packets", "wakeups"]
            yield [
                shape,
                "client",
                *(client[n] / steps_per_s for n in names),
                1e3 * client["cpu_ms"] / steps_per_s,
            ]
            means = [mean(column(servers, name)) / steps_per_s for name in [*names, "cpu_ms"]]
            yield ["", "a server", *means[:-1], 1e3 * means[-1]]

    print("For each step of a worker. A server's figures include its heartbeats.\n")
    table(["nodes x shards", "process", "messages sent", "packets sent", "wake-ups", "CPU µs"], rows())


def crowd(workers: int = 3000) -> None:
    """3,000 clients on one shard. The job is run, run and killed, and run again."""
    job = ["--rows", 100_000, "--workers", workers, "--ids-per-step", 16, "--period", "1s", "--warmup", "0s"]
    job += ["--workload", "lockstep", "--seconds", WATCH_S]

    def rows() -> Iterable[Sequence[object]]:
        with fleet(3, 1) as cluster:
            for name in ["first start", "restart after a kill"]:
                began = time.monotonic()
                bench = cluster.bench(*job)
                await_steps(bench)
                connected_s = time.monotonic() - began
                nodes = watch(cluster.pids, WATCH_S / 2)
                report = verdict(bench)
                # All first steps are due a tenth of a second later, and none waited longer than this.
                stepping_s = connected_s + 0.1 + report["speed"]["step_wait_ms"]["max"] / 1e3
                most = [max(column(nodes, name)) for name in ["connections", "resident_mib"]]
                checked = report["promises"]["pulls"]
                yield [name, stepping_s, report["speed"]["ack_ms"]["max"], report["errors"], checked, *most]
                if name == "first start":
                    with cluster.bench(*job) as doomed:
                        await_steps(doomed)
                        time.sleep(2.6)
                        doomed.kill()

    header = ["", "all have their rows after, s", "longest acknowledgement, ms", "errors", "pulls checked"]
    table([*header, "a node's connections", "a node's MiB"], rows())


if __name__ == "__main__":
    runs = {"idle": idle, "growth": growth, "fan-out": fan_out, "crowd": crowd}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run", choices=runs)
    chosen = runs[parser.parse_args().run]
    print(f"{chosen.__doc__}\n")
    chosen()
