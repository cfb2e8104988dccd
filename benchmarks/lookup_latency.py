"""Times lookups of 500 IDs beside training: by the Python client, and from Go through the gateway, in turns.

After `make build`, with Go and pytest: PYTHONPATH=tests/harness python benchmarks/lookup_latency.py [SECONDS]
"""

import subprocess
import sys
import time
from contextlib import ExitStack, closing

import numpy as np

from cluster import PROGRAM, Cluster
from gateway import ranker_program, start_gateway

ROWS, IDS, WARMUP_S, PAUSE_S = 1_000_000, 500, 3, 0.001
# So often, the gateway's rows are compared with those that were loaded.
CHECK_EVERY = 200


def main(seconds: float) -> None:
    ranker_program()
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(Cluster()))
        cluster.start()
        cluster.init("--durability=memory", shards=12)
        random, table = (
            np.random.default_rng(),
            stack.enter_context(cluster.connect()).table("served", dim=64),
        )
        table.load(weights := random.random((ROWS, 64), np.float32))
        job = f"--address={cluster.address}", f"--rows={ROWS}"
        cluster.run("bench", "preload", *job)
        ranker = stack.enter_context(stack.enter_context(start_gateway(cluster.environment)).ranker())
        ranker.token = cluster.run("token", "--role", "read").stdout.strip()
        command = [PROGRAM, "bench", *job, "--warmup=1s", f"--seconds={seconds + WARMUP_S:.0f}"]
        training = stack.enter_context(subprocess.Popen(command, env=cluster.environment))

        native_s, gateway_s, end = [], [], time.monotonic() + WARMUP_S + seconds
        time.sleep(WARMUP_S)
        while time.monotonic() < end:
            # Ranks that are uniform in their logarithm follow Zipf's law.
            ours, theirs = (ROWS ** random.random((2, IDS))).astype(np.int64)
            time.sleep(PAUSE_S)
            began = time.perf_counter()
            rows, found = table.lookup(ours)
            native_s.append(time.perf_counter() - began)
            assert found.all() and (rows == weights[ours]).all()
            time.sleep(PAUSE_S)
            ranker.call("Lookup", {"keys": [{"table": "served", "ids": theirs.tolist()}]}, quiet=True)
            gateway_s.append(ranker.seconds)
            if len(gateway_s) % CHECK_EVERY == 0:
                assert (ranker.lookup({"served": theirs})[0][0] == weights[theirs]).all()
        assert training.wait() == 0
    native, through = (1000 * np.percentile(times, [50, 99, 99.9]) for times in (native_s, gateway_s))
    print(f"{len(native_s)} lookups each; p50, p99 and p99.9 in ms")
    print(f"native  {native.round(2)}\ngateway {through.round(2)}")
    print(f"the gateway adds {through[1] - native[1]:.2f} ms to the p99")


if __name__ == "__main__":
    main(float(sys.argv[1]) if sys.argv[1:] else 30)
