"""Random loops with TorchRec's collection and optimizers, and any scheduler, train as they do in TorchRec.

Each loop is cut in two by a resume. EMBEDPS_LOOPS sets how many seeds run, as for plain PyTorch.
"""

import copy
import random
from collections.abc import Callable, Iterator
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torchrec")

import torch
import torchrec
from torch import nn
from torch.optim import lr_scheduler as schedulers
from torchrec.optim.clipping import GradientClipping, GradientClippingOptimizer
from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper
from torchrec.optim.warmup import WarmupOptimizer, WarmupStage

from embedps.torch import EmbeddingBagCollection, attach
from test_torch import DIM, LR, ROWS, new_table, rows_of
from test_torch import device as device
from test_torch_random_loops import LOOPS

FEATURES = {"user": 0, "seen": 1, "liked": 1}
SCHEDULERS: list[Callable[[Any], Any]] = [
    lambda it: schedulers.ConstantLR(it, 1.0),
    lambda it: schedulers.CosineAnnealingWarmRestarts(it, 3),
    lambda it: schedulers.CyclicLR(it, LR / 7, 2 * LR, 2, cycle_momentum=False),
    lambda it: schedulers.OneCycleLR(it, 2 * LR, 10, cycle_momentum=False),
    lambda it: schedulers.LambdaLR(it, lambda step: step / 4),
    lambda it: schedulers.SequentialLR(it, [schedulers.LinearLR(it), schedulers.StepLR(it, 2)], [2]),
]
WRAPPERS: list[Callable[[Any], Any]] = [
    lambda it: GradientClippingOptimizer(it, GradientClipping.NORM, 0.5),
    lambda it: GradientClippingOptimizer(it, GradientClipping.NORM, 0.2, norm_type="inf"),
    lambda it: GradientClippingOptimizer(it, GradientClipping.VALUE, 0.1),
    lambda it: WarmupOptimizer(it, [WarmupStage(max_iters=3, value=0.1)], lr=LR),
    lambda it: CombinedOptimizer([it]),
]


def train(seed: int, bags: nn.Module, settle: Callable[[], None]) -> list[torch.Tensor]:
    dice, states = random.Random(seed), None
    torch.manual_seed(0)
    model = nn.ModuleDict({"bags": bags, "top": nn.Linear(len(FEATURES) * DIM, 1)})
    new_scheduler, wrappers = dice.choice(SCHEDULERS), dice.sample(WRAPPERS, dice.randrange(4))
    for _ in range(2):
        optimizer = KeyedOptimizerWrapper(dict(model.named_parameters()), lambda it: torch.optim.SGD(it, LR))
        inner = optimizer._optimizer
        scheduler = new_scheduler(inner)
        if states is not None:
            inner.load_state_dict(states[0])
            scheduler.load_state_dict(states[1])
            optimizer.param_groups = inner.param_groups
        for wrap in wrappers:
            optimizer = wrap(optimizer)
        attached = dice.choice([optimizer, inner])
        if isinstance(bags, EmbeddingBagCollection):
            attach(attached)
        for _ in range(4):
            optimizer.zero_grad()
            for _ in range(dice.randint(1, 2)):
                lengths = [dice.randrange(3) for _ in range(2 * len(FEATURES))]
                ids = torch.tensor(dice.choices(range(ROWS), k=sum(lengths)), dtype=torch.int64)
                pooled = bags(torchrec.KeyedJaggedTensor(list(FEATURES), ids, lengths=torch.tensor(lengths)))
                model["top"](torch.cat([pooled[it] for it in FEATURES], 1).cpu()).tanh().sum().backward()
            optimizer.step()
            scheduler.step()
            settle()
        # A warm-up keeps its count there, under a key that PyTorch cannot save.
        inner.state.clear()
        states = copy.deepcopy((inner.state_dict(), scheduler.state_dict()))
    return [it.detach() for it in model["top"].parameters()]


@pytest.fixture
def one_thread() -> Iterator[None]:
    """On a busy machine, PyTorch's threads would wait for each other in every small kernel."""
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(threads)


@pytest.mark.usefixtures("one_thread")
@pytest.mark.filterwarnings("error::UserWarning:embedps")
def test_random_loops_train_as_torchrec_does(client: embedps.Client, name: str, device: str) -> None:
    for seed in range(LOOPS // 6):
        tables = [new_table(client, f"{name}-{seed}-{nth}") for nth in range(2)]
        features = [[it for it in FEATURES if FEATURES[it] == nth] for nth in range(2)]
        theirs = torchrec.EmbeddingBagCollection(
            [torchrec.EmbeddingBagConfig(ROWS, DIM, f"t{nth}", feature_names=features[nth]) for nth in (0, 1)]
        )
        weights = [it.weight.detach() for it in theirs.embedding_bags.values()]
        for weight, table in zip(weights, tables, strict=True):
            weight.copy_(rows_of(table))
        expected = [*train(seed, theirs, lambda: None), *weights]
        ours = EmbeddingBagCollection({feature: tables[nth] for feature, nth in FEATURES.items()}).to(device)
        found = [*train(seed, ours, lambda: client.flush(PATIENCE_S)), *map(rows_of, tables)]
        torch.testing.assert_close(found, expected, rtol=2e-3, atol=2e-4, msg=f"seed {seed}")
        for table in tables:
            client.drop_table(table.name)
