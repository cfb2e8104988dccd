"""Three days in the life of a model, on two local clusters. docs/life.md tells the story.

It trains from a stream, is killed and resumes, takes a snapshot, learns from a bad day's data and goes back.
Meanwhile a second cluster serves the rows. Every claim that it prints is checked.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager

import numpy as np

import clicks
import embedps
from clicks import APPEAL, BATCHES_A_DAY, VIDEOS

EMBEDPS = [sys.executable, "-m", "embedps"]
PATIENCE_S = 120.0


@contextmanager
def running(*command: str, stdout: int | None = None) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=stdout, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def cluster(*shape: str) -> Iterator[str]:
    """Yields its address."""
    with running(*EMBEDPS, "up", "--port", "0", *shape, stdout=subprocess.PIPE) as up:
        assert up.stdout is not None
        yield next(line for line in up.stdout if "EMBEDPS_ADDRESS=" in line).partition("=")[2].strip()


def wait_for(is_so: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"waited in vain for {what}")
        time.sleep(0.05)


class Serving(threading.Thread):
    """Reads the videos' rows all the time, from the second cluster. Any error ends it."""

    def __init__(self, videos: embedps.Table) -> None:
        super().__init__(daemon=True)
        self.videos, self.requests, self.closing = videos, 0, threading.Event()

    def run(self) -> None:
        while not self.closing.wait(0.01):
            assert np.count_nonzero(self.videos.pull(VIDEOS)) > 0.99 * len(VIDEOS), "it serves untrained rows"
            self.requests += 1


def report(trainers: embedps.Client, served: embedps.Table, days: Iterable[int]) -> float:
    """Checks that the model holds exactly these days and is being served. Returns its error."""
    offsets = [day * BATCHES_A_DAY + nth for day in days for nth in range(BATCHES_A_DAY)]
    shown = np.bincount(np.concatenate([clicks.read(offset)[0] for offset in offsets]))
    videos, views = trainers.table("videos"), trainers.table("views")
    wait_for(lambda: np.array_equal(views.pull(VIDEOS)[:, 0], shown), "each view to count once")
    # A pull may lack another client's pushes of the last 200 ms.
    time.sleep(0.2)
    wait_for(lambda: np.array_equal(served.pull(VIDEOS), videos.pull(VIDEOS)), "serving to be level")
    error = float(np.abs(clicks.predict(served.pull(VIDEOS)) - APPEAL).mean())
    print(f"  {shown.sum():,} views count once each; the served predictions are off by {error:.3f}")
    return error


def worker(day: int, *options: str) -> list[str]:
    """The command that trains until the end of that day."""
    return [sys.executable, clicks.__file__, str((day + 1) * BATCHES_A_DAY), *options]


def tell(stack: ExitStack) -> None:
    os.environ["EMBEDPS_ADDRESS"] = source = stack.enter_context(cluster("--nodes", "3", "--shards", "6"))
    destination = stack.enter_context(cluster("--nodes", "1", "--shards", "2", "--replicas", "1"))
    trainers, rankers = (stack.enter_context(embedps.connect(at, PATIENCE_S)) for at in (source, destination))
    stack.enter_context(running(*EMBEDPS, "follow", "--from", source, "--to", destination))

    print("Monday: train from the stream, and serve.")
    with running(*worker(0)) as first:
        wait_for(
            lambda: (trainers.writers().get("clicks-0", {}).get("videos") or 0) >= 50, "the first batches"
        )
        first.kill()
    print("  the worker is killed")
    wait_for(lambda: "videos" in rankers.tables(), "the follower")
    served = rankers.table("videos")
    wait_for(lambda: np.count_nonzero(served.pull(VIDEOS)) > 0.99 * len(VIDEOS), "the first rows")
    serving = Serving(served)
    serving.start()
    stack.callback(serving.closing.set)
    subprocess.run(worker(0), check=True)
    good = report(trainers, served, [0])
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    trainers.snapshot(folder, metadata={"day": "Monday"}).result()
    print("  a snapshot is taken")

    print("Tuesday: the log of clicks is broken.")
    subprocess.run(worker(1), check=True)
    assert report(trainers, served, [0, 1]) > 2 * good
    metadata = trainers.restore(folder)
    print(f"  back to {metadata['day']}, and the writer too: {trainers.writers()['clicks-0']}")
    assert report(trainers, served, [0]) == good

    print("Wednesday: go on without Tuesday.")
    subprocess.run(worker(2, "--skip-to", str(2 * BATCHES_A_DAY)), check=True)
    assert report(trainers, served, [0, 2]) < good

    assert serving.is_alive()
    serving.closing.set()
    serving.join()
    print(f"Serving answered {serving.requests} requests meanwhile, and none failed.")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    with ExitStack() as everything:
        tell(everything)
