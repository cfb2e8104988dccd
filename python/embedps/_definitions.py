"""A table's optimizer, initializer and lifetime. All run on the servers, in float32."""

import math
import operator
from collections.abc import Callable
from dataclasses import dataclass, field, fields, replace
from typing import Any, Literal, TypeVar

MAX_DIM = 8192

Wire = Literal["float32", "bfloat16", "int8"]
Storage = Literal["float32", "float16"]
State = Literal["float32", "bfloat16"]
Self = TypeVar("Self", bound="Settings")


class Settings:
    """A dataclass that remembers which fields it was given, since `Table.alter` changes no others."""

    __slots__ = ("_named",)
    _named: frozenset[str]

    def __new__(cls: type[Self], *values: Any, **named: Any) -> Self:
        self = super().__new__(cls)
        positional = [it.name for it in fields(cls) if not it.kw_only]  # type: ignore[arg-type]
        object.__setattr__(self, "_named", frozenset([*positional[: len(values)], *named]))
        return self

    def __getstate__(self) -> dict[str, Any]:
        """Pickles hold the fields alone, as those of earlier releases do."""
        return vars(self)


@dataclass(frozen=True)
class Optimizer(Settings):
    """Changes a row `w` by its gradient `g`. A row that is not pushed does not change, nor does its state.

    Every optimizer starts with `g = clip(g, -max_gradient, max_gradient) + weight_decay * w`, and then,
    as AdamW does, `w -= lr * decoupled_weight_decay * w`.
    """

    weight_decay: float = field(default=0.0, kw_only=True)
    decoupled_weight_decay: float = field(default=0.0, kw_only=True)
    max_gradient: float = field(default=math.inf, kw_only=True)
    lr: float

    def __repr__(self) -> str:
        usual = {it.name: it.default for it in fields(self) if it.kw_only}
        own = {name: value for name, value in vars(self).items() if name not in usual}
        own |= {name: value for name, value in vars(self).items() if value != usual.get(name)}
        return f"{type(self).__name__}({', '.join(f'{name}={value}' for name, value in own.items())})"


@dataclass(frozen=True, repr=False)
class SGD(Optimizer):
    """`w -= lr * g`."""


@dataclass(frozen=True, repr=False)
class RowwiseAdagrad(Optimizer):
    """Adagrad with one number of state a row: `s += mean(g * g); w -= lr * g / (sqrt(s) + eps)`.

    `s` starts as `initial_accumulator_value`.
    """

    eps: float = 1e-8
    initial_accumulator_value: float = field(default=0.0, kw_only=True)


@dataclass(frozen=True, repr=False)
class Adagrad(Optimizer):
    """`s = decay * s + g * g; w -= lr * g / (sqrt(s) + eps)`, with an `s` for each weight.

    With `decay` 1 it is `torch.optim.Adagrad`. Below 1, steps do not dwindle on an endless stream.
    `s` starts as `initial_accumulator_value`.
    """

    eps: float = 1e-10
    decay: float = 1.0
    initial_accumulator_value: float = field(default=0.0, kw_only=True)


@dataclass(frozen=True, repr=False)
class Adam(Optimizer):
    """`torch.optim.Adam` for each row by itself. Its state is `m`, `v` and the count of its steps."""

    beta1: float = 0.9
    beta2: float = 0.999
    eps: float = 1e-8


@dataclass(frozen=True, repr=False)
class FTRL(Optimizer):
    """FTRL-Proximal (McMahan et al., 2013), with `lr` for its alpha. `l1` makes weights exactly zero.

    Its state is `z` and `n`. Training goes on from initial and assigned weights, and after `set_lr`.
    """

    beta: float = 1.0
    l1: float = 0.0
    l2: float = 0.0


@dataclass(frozen=True, kw_only=True)
class Lifetime(Settings):
    """When rows come and go. An ID without a row reads as its initial value.

    Attributes:
        admit_after: The push of an ID that creates its row, from 1 to 255. Earlier ones are only counted.
        expire_after: Whole seconds without a push or an assignment, after which a row is deleted.
        candidates: How many IDs without a row each shard counts at once, in eight bytes each: a power of two
            from 2**14 to 2**26. Beyond that, those pushed longest ago are forgotten.
        max_rows: The table never has more rows. Its memory is reserved, and new rows replace cold ones.
        evict: Which rows are cold: those pushed least recently (`"lru"`), or least often of late (`"lfu"`).
    """

    admit_after: int = 1
    expire_after: int | None = None
    candidates: int = 2**20
    max_rows: int | None = None
    evict: Literal["lru", "lfu"] = "lru"

    def __post_init__(self) -> None:
        limits = {"admit_after": 255, "expire_after": 2**32 - 1, "candidates": 2**26, "max_rows": 2**48}
        for name, limit in limits.items():
            if (value := getattr(self, name)) is not None and not 1 <= operator.index(value) <= limit:
                raise ValueError(f"{name} must be from 1 to {limit}, not {value}")
        if self.evict not in ("lru", "lfu"):
            raise ValueError(f'evict must be "lru" or "lfu", not {self.evict!r}')
        if self.evict != "lru" and self.max_rows is None:
            raise ValueError("evict needs max_rows, since a table without it evicts nothing")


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


Initializer = Zeros | Uniform | Normal


@dataclass(frozen=True)
class Definition:
    """All that a table is created with. The native module reads it, and its parts, by their fields' names."""

    dim: int
    seed: int
    optimizer: Optimizer = field(default=SGD(lr=1.0))
    init: Initializer = field(default=Zeros())
    lifetime: Lifetime = field(default=Lifetime())
    wire: Wire = "float32"
    storage: Storage = "float32"
    state: State = "float32"

    def with_parts(self, given: dict[str, Any]) -> "Definition":
        """The same but for those. Bfloat16 state does not pass to an optimizer that cannot have it."""
        has_state = isinstance(given.get("optimizer", self.optimizer), Adagrad | Adam | FTRL)
        return replace(self if has_state else replace(self, state="float32"), **given)


OPTIMIZERS: dict[str, Callable[..., Optimizer]] = {
    kind.__name__: kind for kind in (SGD, RowwiseAdagrad, Adagrad, Adam, FTRL)
}
INITIALIZERS: dict[str, type[Initializer]] = {"Zeros": Zeros, "Uniform": Uniform, "Normal": Normal}


def check_name(name: object) -> None:
    if not isinstance(name, str):
        raise TypeError(f"a table's name must be a string, not {name!r}")


def given_parts(**parts: Any) -> dict[str, Any]:
    """Checks arguments that are named as the fields of a `Definition`, and returns those that are given."""
    dim, optimizer, init, seed, lifetime = map(parts.get, ("dim", "optimizer", "init", "seed", "lifetime"))
    if dim is not None and not 1 <= operator.index(dim) <= MAX_DIM:
        raise ValueError(f"dim must be from 1 to {MAX_DIM}, not {dim}")
    if not isinstance(optimizer, Optimizer | None):
        raise TypeError(f"optimizer must be embedps.SGD(...), .Adagrad(...) or the like, not {optimizer!r}")
    if not isinstance(init, Initializer | None):
        raise TypeError(f"init must be embedps.Zeros(), .Uniform(...) or .Normal(...), not {init!r}")
    if seed is not None and not 0 <= operator.index(seed) < 2**64:
        raise ValueError(f"seed must be from 0 to 2**64 - 1, not {seed}")
    if not isinstance(lifetime, Lifetime | None):
        raise TypeError(f"lifetime must be embedps.Lifetime(...), not {lifetime!r}")
    return {key: value for key, value in parts.items() if value is not None}
