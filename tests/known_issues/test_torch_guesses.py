"""Known limits of the PyTorch layer, in which rows silently get another gradient than in PyTorch."""

from typing import Any

import numpy as np
import pytest

import embedps

torch = pytest.importorskip("torch")
import embedps.torch  # noqa: E402


class SkipsSpikes(torch.optim.Optimizer):
    """SGD that skips the steps that its loop marks, and keeps a counter for each parameter."""

    def __init__(self, parameters: Any, counts_skips: bool) -> None:
        super().__init__(parameters, {"lr": 1.0})
        self.counts_skips, self.skips = counts_skips, False

    @torch.no_grad()
    def step(self, closure: None = None) -> None:
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is None:
                    continue
                if self.counts_skips or not self.skips:
                    self.state[parameter].setdefault("step", torch.zeros(())).add_(1)
                if not self.skips:
                    parameter.add_(parameter.grad, alpha=-group["lr"])


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("counts_skips", [False, True], ids=["control", "counts-skips"])
def test_a_step_that_a_custom_optimizer_skips_pushes_nothing(
    client: embedps.Client, name: str, counts_skips: bool
) -> None:
    """The second of three steps has a spike, and is skipped. Only the control does not count it."""

    def train(module: Any) -> None:
        optimizer = SkipsSpikes(module.parameters(), counts_skips)
        for scale in 1, 1000, 1:
            optimizer.zero_grad()
            (module(torch.tensor([0])).sum() * scale).backward()
            optimizer.skips = scale > 100
            optimizer.step()

    train(plain := torch.nn.Embedding.from_pretrained(torch.zeros(1, 2), freeze=False))
    table = client.table(name, 2, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    try:
        train(embedps.torch.Embedding(table))
    except RuntimeError:
        client.flush()
        assert table.pull([0]).min() >= -1, "it raised only after it had pushed the skipped step"
        return
    client.flush()
    got, expected = table.pull([0]).tolist(), plain.weight.tolist()
    assert got == expected, f"the skipped step was pushed: {got}, where PyTorch has {expected}"


@pytest.mark.open_bug("Two TorchRec models in one process share their rows", always=False)
@pytest.mark.parametrize("prefixes", [("a.", "b."), ("", "")], ids=["control", "no-prefix"])
def test_two_models_of_the_same_configs_have_rows_of_their_own_or_raise(
    client: embedps.Client, name: str, prefixes: tuple[str, str]
) -> None:
    """One process trains two models in turn, each with its own optimizer."""
    torchrec = pytest.importorskip("torchrec")
    configs = [torchrec.EmbeddingBagConfig(10, embedding_dim=4, name=name, feature_names=["f"])]
    features = torchrec.KeyedJaggedTensor(keys=["f"], values=torch.tensor([3]), lengths=torch.tensor([1]))

    def train(models: list[Any]) -> list[float]:
        optimizers = [torch.optim.SGD(model.parameters(), lr=1.0) for model in models]
        for _ in range(3):
            for model, optimizer, scale in zip(models, optimizers, (1, -10), strict=True):
                optimizer.zero_grad()
                (model(features).values().sum() * scale).backward()
                optimizer.step()
        client.flush()
        with torch.no_grad():
            return [model(features).values()[0, 0].item() for model in models]

    plain = [torchrec.EmbeddingBagCollection(configs) for _ in prefixes]
    for model in plain:
        torch.nn.init.zeros_(model.embedding_bags[name].weight)
    expected, definition = train(plain), {"optimizer": embedps.SGD(lr=1.0), "init": embedps.Zeros()}
    build = embedps.torch.EmbeddingBagCollection.from_configs
    try:
        got = train([build(client, configs, prefix=prefix, **definition) for prefix in prefixes])
    except (RuntimeError, ValueError) as error:
        assert "prefix" in str(error) and not any(prefixes)
        return
    assert np.allclose(got, expected), f"the models' rows are {got}, where TorchRec has {expected}"
