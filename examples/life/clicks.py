"""A worker that learns from a stream of clicks. Kill it and start it again: each batch counts once.

Run as `clicks.py END`, with `EMBEDPS_ADDRESS` set. It trains until the stream's offset is END.
"""

import argparse
import time

import numpy as np
from numpy.typing import NDArray

import embedps

VIDEOS = np.arange(1000)
# What the model should learn: the share of its viewers that click on each video.
APPEAL = np.random.default_rng(0).beta(2, 5, len(VIDEOS))
BATCH_SIZE = 500
BATCHES_A_DAY = 200
# The day on which the log says the opposite of what viewers did.
BAD_DAY = 1
# The stream delivers a batch this often.
PERIOD_S = 0.01


def read(offset: int) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
    """The videos that were shown, and whether they were clicked. An offset always holds the same."""
    random = np.random.default_rng([1, offset])
    ids = random.choice(VIDEOS, BATCH_SIZE)
    clicks = random.random(BATCH_SIZE) < APPEAL[ids]
    return ids, ~clicks if offset // BATCHES_A_DAY == BAD_DAY else clicks


def predict(rows: NDArray[np.float32]) -> NDArray[np.float32]:
    chance: NDArray[np.float32] = 1 / (1 + np.exp(-rows[:, 0]))
    return chance


def train(end: int, skip_to: int) -> None:
    with embedps.connect(writer="clicks-0") as client:
        videos = client.table("videos", dim=1, optimizer=embedps.Adagrad(lr=0.3))
        # It is only here to show that batches count once.
        views = client.table("views", dim=1, optimizer=embedps.SGD(lr=1.0))
        start = max(client.resume(videos, views), skip_to)
        print(f"  the worker starts at offset {start}", flush=True)
        for offset in range(start, end):
            ids, clicks = read(offset)
            gradients = (predict(videos.pull(ids)) - clicks)[:, None]
            client.push_many({videos: (ids, gradients), views: (ids, -np.ones_like(gradients))}, batch=offset)
            time.sleep(PERIOD_S)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("end", type=int)
    parser.add_argument("--skip-to", type=int, default=0, help="leave out the offsets below this one")
    arguments = parser.parse_args()
    train(arguments.end, arguments.skip_to)
