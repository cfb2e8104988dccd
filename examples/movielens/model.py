"""A small click model, and the two ways to give it embeddings: from embedps, or from plain PyTorch."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

import embedps
import embedps.torch
from data import Batch, Features

FEATURES = ("user", "profile", "movie", "genres")
DIM = 64
# Ratings in a step, over all workers.
BATCH_SIZE = 1024
# By then the plain model has stopped improving.
EPOCHS = 7
# Six times an epoch, so the last step is one of them.
STEPS_BETWEEN_TESTS = 13
INIT = embedps.Uniform(-0.05, 0.05)
SPARSE_OPTIMIZER = embedps.RowwiseAdagrad(lr=0.04)
DENSE_LR = 0.002


class ClickModel(nn.Module):
    """The dot products of each pair of features, plus a small network over all of them, as in DeepFM."""

    def __init__(self, embeddings: nn.Module, seed: int) -> None:
        super().__init__()
        torch.manual_seed(seed)
        self.embeddings = embeddings
        # At the kink of a ReLU, one bit of rounding could send two equal runs different ways.
        self.deep = nn.Sequential(nn.Linear(len(FEATURES) * DIM, 64), nn.SiLU(), nn.Linear(64, 1))

    def forward(self, features: Features) -> Tensor:
        pooled = self.embeddings(features)
        rows = torch.stack([pooled[feature] for feature in FEATURES], dim=1)
        pairs = (rows.sum(1).square() - rows.square().sum(1)).sum(1) / 2
        return pairs + self.deep(rows.flatten(1)).squeeze(1)


def embedps_embeddings(client: embedps.Client, seed: int) -> embedps.torch.EmbeddingBagCollection:
    tables = {
        feature: client.table(f"{feature}-{seed}", DIM, optimizer=SPARSE_OPTIMIZER, init=INIT)
        for feature in FEATURES
    }
    return embedps.torch.EmbeddingBagCollection(tables, mode="mean")


class PlainEmbeddings(nn.Module):
    """`nn.EmbeddingBag` with row-wise Adagrad, which `torch.optim` lacks."""

    def __init__(self, rows: Mapping[str, Tensor]) -> None:
        super().__init__()
        bags = {
            key: nn.EmbeddingBag.from_pretrained(rows[key], freeze=False, mode="mean") for key in FEATURES
        }
        self.bags = nn.ModuleDict(bags)
        self.squares = {feature: torch.zeros(len(rows[feature]), 1) for feature in FEATURES}

    def forward(self, features: Features) -> dict[str, Tensor]:
        return {feature: bag(*features[feature]) for feature, bag in self.bags.items()}

    def step(self) -> None:
        for feature, bag in self.bags.items():
            adagrad_step(bag.weight.data, self.squares[feature], bag.weight.grad)
        self.zero_grad()


def adagrad_step(rows: Tensor, squares: Tensor, gradients: Tensor) -> None:
    squares += gradients.square().mean(1, keepdim=True)
    rows -= SPARSE_OPTIMIZER.lr * gradients / (squares.sqrt() + SPARSE_OPTIMIZER.eps)


def pull_rows(
    embeddings: embedps.torch.EmbeddingBagCollection, sizes: Mapping[str, int]
) -> dict[str, Tensor]:
    """Before any training, these let the plain model start from the same point."""
    return {key: torch.from_numpy(table.pull(range(sizes[key]))) for key, table in embeddings.tables.items()}


def loss(model: nn.Module, batch: Batch) -> Tensor:
    features, clicks = batch
    return nn.functional.binary_cross_entropy_with_logits(model(features), clicks)


@torch.no_grad()
def auc(model: nn.Module, batch: Batch) -> float:
    """The chance that a click gets a higher score than a rating that is no click."""
    features, clicks = batch
    scores = model(features)
    clicked, others = scores[clicks == 1], scores[clicks == 0].sort().values
    # A tie counts as half.
    below = torch.searchsorted(others, clicked) + torch.searchsorted(others, clicked, right=True)
    return float(below.sum()) / (2 * len(clicked) * len(others))
