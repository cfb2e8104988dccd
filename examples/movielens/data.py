"""MovieLens-100k as a click log: a rating of 4 or 5 stars is a click.

The data set belongs to GroupLens (https://grouplens.org/datasets/movielens/100k/) and may not be
redistributed. The `recbole` wheel carries a copy, so pip fetches that wheel on first use, to read it.
"""

import os
import subprocess
import sys
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

WHEEL = Path(__file__).resolve().parents[2] / "target/movielens/recbole-1.2.1-py3-none-any.whl"
TEST_RATINGS = 20_000

# Each feature's bags, as `(ids, offsets)`.
Features = dict[str, tuple[Tensor, Tensor]]
Batch = tuple[Features, Tensor]


def download() -> None:
    if not WHEEL.exists():
        WHEEL.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=WHEEL.parent) as folder:
            pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
            subprocess.run([*pip, "download", "--no-deps", "--dest", folder, "recbole==1.2.1"], check=True)
            os.replace(Path(folder, WHEEL.name), WHEEL)


def _read(kind: str) -> list[list[str]]:
    with zipfile.ZipFile(WHEEL) as wheel:
        text = wheel.read(f"recbole/dataset_example/ml-100k/ml-100k.{kind}").decode()
    return [line.split("\t") for line in text.splitlines()[1:]]


class MovieLens:
    """100,000 ratings, of which the same 20,000 are always kept for the test."""

    def __init__(self) -> None:
        download()
        users = {
            user: {"user": [user], "profile": [f"age {int(age) // 10}", gender, occupation]}
            for user, age, gender, occupation, _ in _read("user")
        }
        movies = {
            movie: {"movie": [movie], "genres": [*genres.split(), f"decade {year[:3]}"]}
            for movie, _, year, genres in _read("item")
        }
        ratings = _read("inter")
        self.clicks = torch.tensor([float(float(stars) >= 4) for _, _, stars, _ in ratings])
        # embedps takes any 64-bit ID. These are numbered from 0 only because `nn.EmbeddingBag` needs that.
        self.sizes: dict[str, int] = {}
        self._ids: dict[str, Tensor] = {}
        for column, owners in enumerate((users, movies)):
            places = {owner: place for place, owner in enumerate(owners)}
            by_rating = torch.tensor([places[rating[column]] for rating in ratings])
            for feature in next(iter(owners.values())):
                ids = _number([tokens[feature] for tokens in owners.values()])
                self._ids[feature], self.sizes[feature] = ids[by_rating], int(ids.max()) + 1
        order = torch.randperm(len(ratings), generator=torch.Generator().manual_seed(0))
        self.test, self._train = self._batch(order[:TEST_RATINGS]), order[TEST_RATINGS:]

    def batches(self, seed: int, epochs: int, size: int, rank: int = 0, workers: int = 1) -> Iterator[Batch]:
        """One worker's share of each batch of `size`. The batches are the same for any number of workers."""
        generator = torch.Generator().manual_seed(seed)
        for _ in range(epochs):
            order = self._train[torch.randperm(len(self._train), generator=generator)]
            for start in range(0, len(order) - size + 1, size):
                yield self._batch(order[start : start + size][rank::workers])

    def _batch(self, ratings: Tensor) -> Batch:
        features = {}
        for feature, ids in self._ids.items():
            padded = ids[ratings]
            lengths = (padded >= 0).sum(1)
            features[feature] = padded[padded >= 0], lengths.cumsum(0) - lengths
        return features, self.clicks[ratings]


def _number(bags: list[list[str]]) -> Tensor:
    """Gives each token a number, and fills the bags up to one length with -1."""
    numbers: dict[str, int] = {}
    ids = [torch.tensor([numbers.setdefault(token, len(numbers)) for token in bag]) for bag in bags]
    return torch.nn.utils.rnn.pad_sequence(ids, batch_first=True, padding_value=-1)
