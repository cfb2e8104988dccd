"""A table's optimizer and initializer. Both run on the servers, in float32."""

from dataclasses import astuple, dataclass


@dataclass(frozen=True)
class SGD:
    """For a row `w` and its gradient `g`: `w -= lr * g`."""

    lr: float


@dataclass(frozen=True)
class RowwiseAdagrad:
    """Adagrad with one number of state a row: `s += mean(g * g); w -= lr * g / (sqrt(s) + eps)`."""

    lr: float
    eps: float = 1e-8


@dataclass(frozen=True)
class Zeros:
    """Rows start as zeros."""


@dataclass(frozen=True)
class Uniform:
    """Rows start uniform between `low` and `high`, as a function of the table's seed and the row's ID."""

    low: float
    high: float


@dataclass(frozen=True)
class Normal:
    """Rows start normally distributed, as a function of the table's seed and the row's ID."""

    mean: float = 0.0
    std: float = 1.0


Optimizer = SGD | RowwiseAdagrad
Initializer = Zeros | Uniform | Normal

OPTIMIZERS: dict[str, type[Optimizer]] = {"SGD": SGD, "RowwiseAdagrad": RowwiseAdagrad}
INITIALIZERS: dict[str, type[Initializer]] = {"Zeros": Zeros, "Uniform": Uniform, "Normal": Normal}


def to_native(choice: Optimizer | Initializer) -> tuple[str, list[float]]:
    return type(choice).__name__, list(astuple(choice))
