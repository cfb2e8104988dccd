"""The state of a job's optimizers, by the names of their parameters, whatever wraps them.

An optimizer with a `state_dict` of its own is saved whole. `settings.py` decides on the settings.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from embedps.torch._checkpoints.settings import Settings
from embedps.torch._checkpoints.wrappers import holder_of_state, is_keyed, unwrap
from embedps.torch._state_dict import keep

# The model's, by their keys in a checkpoint.
Parameters = Callable[[], dict[str, Tensor]]
Values = dict[str, Any]


class Optimizers:
    def __init__(self, given: Sequence[Any], extra: Mapping[str, Any], parameters: Parameters) -> None:
        self._given = {f"optimizer.{nth}": it for nth, it in enumerate(given)}
        # The first within a wrapper has the wrapper's key, so a job may gain or lose one.
        self._parts = {
            key + f".{nth}" * bool(nth): _Part(key, chain, extra, parameters)
            for key, it in self._given.items()
            for nth, chain in enumerate(unwrap(it))
        }
        # 0.5.0 saved wrappers whole, under these.
        self.keys = self._given.keys()
        known = {id(it.chain[-1]) for it in self._parts.values()}
        known |= {id(chain[-1]) for it in extra.values() for chain in unwrap(it)}
        for key, it in extra.items():
            if isinstance(it, LRScheduler) and any(id(own[-1]) not in known for own in unwrap(it.optimizer)):
                raise ValueError(f"{key} goes on from its optimizer's rate, so give Checkpoints that too")

    def parameters(self) -> dict[str, Tensor | None]:
        """By what the keys of their saved state have before the last slash."""
        return {
            f"{prefix}/{name}": it
            for prefix, part in self._parts.items()
            for name, it in [("", None), *part.parameters().items()]
        }

    def to_save(self) -> Values:
        parts = self._parts.items()
        return {f"{prefix}/{key}": it for prefix, part in parts for key, it in part.to_save().items()}

    def check(self, values: Values) -> None:
        """Raises if they do not fit. It also brings those of 0.5.0 into today's form."""
        for prefix, part in self._parts.items():
            if part.key in values:
                values |= {f"{prefix}/{key}": it for key, it in part.of_state_dict(values[part.key]).items()}
            part.refuse_misfit(_within(values, prefix), values)

    def loader(self, values: Values, on_failure: ExitStack) -> Callable[[], None]:
        """Call it before anything is loaded, since a scheduler's load may change the optimizer's settings."""
        on_failure.callback(self._tell_wrappers)
        loads = []
        for prefix, part in self._parts.items():
            on_failure.callback(part.settings.keep())
            on_failure.callback(part.keep())
            on_failure.callback(part.set_outer_states, part.outer_states())
            saved = _within(values, prefix)
            loads.append((part, saved, part.settings.after_load(saved, values)))

        def load() -> None:
            for part, saved, set_settings in loads:
                part.load(saved)
                set_settings()
            self._tell_wrappers()
            loads.clear()

        return load

    def _tell_wrappers(self) -> None:
        """TorchRec's warm-up then sets the rate from its count of steps."""
        for part in self._parts.values():
            for it in filter(is_keyed, reversed(part.chain[:-1])):
                it.post_load_state_dict()


class _Part:
    """An optimizer that wraps no other, with the key of the one that the job has given."""

    def __init__(self, key: str, chain: list[Any], extra: Mapping[str, Any], parameters: Parameters) -> None:
        self.key, self.chain, self._of_model = key, chain, parameters
        self._inner = holder_of_state(chain[-1])
        self._is_whole = type(self._inner).state_dict is not Optimizer.state_dict
        self.settings = Settings(chain, extra, lambda: self._names(chain[-1]))
        self._names(chain[-1])

    def _names(self, optimizer: Any) -> list[list[str]]:
        """By group. One that is saved whole may have parameters of its own, so its groups go by number."""
        if self._is_whole:
            return [[str(nth)] for nth, _ in enumerate(getattr(optimizer, "param_groups", ()))]
        names, groups = {id(it): name for name, it in self._of_model().items()}, optimizer.param_groups
        if any(id(it) not in names for group in groups for it in group["params"]):
            raise ValueError("the optimizer has a parameter that the model lacks; put it into the model")
        return [[names[id(it)] for it in group["params"]] for group in groups]

    def parameters(self) -> dict[str, Tensor]:
        """Those whose state this rank has, in the order of its `state_dict`."""
        if self._is_whole:
            return {}
        groups = zip(self._names(self._inner), self._inner.param_groups, strict=True)
        return dict(pair for names, it in groups for pair in zip(names, it["params"], strict=True))

    def _of_wrappers(self) -> dict[str, Tensor]:
        """The parameters in no group, under which TorchRec's wrappers keep state of their own."""
        own, keyed = {*map(id, self.parameters().values())}, [it for it in self.chain if is_keyed(it)]
        return {key: it for key, it in keyed[-1].params.items() if id(it) not in own} if keyed else {}

    def _outer_entries(self) -> dict[str, tuple[dict[Tensor, Any], Tensor]]:
        """As `_of_wrappers`, each with its state. A wrapper of a `CombinedOptimizer` keeps that apart."""
        keyed = [it for it in reversed(self.chain) if is_keyed(it) and "state" in vars(it)]
        outer = {id(it.state): it for it in keyed if it.state is not keyed[0].state}
        entries: dict[str, tuple[dict[Tensor, Any], Tensor]] = {}
        for nth, wrapper in enumerate(outer.values()):
            grouped = {id(it) for group in wrapper.param_groups for it in group["params"]}
            own = {key: it for key, it in wrapper.params.items() if id(it) not in grouped}
            entries |= {f"{nth}.{key}": (wrapper.state, it) for key, it in own.items()}
        return entries

    def outer_states(self) -> Values:
        return {key: state[it] for key, (state, it) in self._outer_entries().items() if it in state}

    def set_outer_states(self, saved: Values) -> None:
        for key, (state, it) in self._outer_entries().items():
            state.pop(it, None)
            if key in saved:
                state[it] = saved[key]

    def to_save(self) -> Values:
        own = {"/whole": self.chain[-1].state_dict()} if self._is_whole else self._flatten(self._inner.state)
        return own | {"/outer": self.outer_states()} | self.settings.to_save()

    def _flatten(self, states: Mapping[Tensor, Any]) -> Values:
        named = {name: states.get(it, {}) for name, it in self.parameters().items()}
        others = {key: states[it] for key, it in self._of_wrappers().items() if it in states}
        flat = {f"{name}/{key}": it for name, state in named.items() for key, it in state.items()}
        return flat | {"/wrappers": others}

    def of_state_dict(self, saved: Values) -> Values:
        """As `to_save`, from the `state_dict` of the outermost wrapper."""
        optimizer, keyed = self.chain[-1], next(filter(is_keyed, self.chain), None)
        if keyed is not None:
            states = {it: saved["state"][key] for key, it in keyed.params.items() if key in saved["state"]}
            if not self._is_whole:
                return self._flatten(states)
            if keyed is not optimizer:
                own = next(filter(is_keyed, reversed(self.chain))).params
                saved = {"state": {key: states[it] for key, it in own.items() if it in states}}
            return {"/whole": saved}
        groups = saved.get("param_groups")
        settings = self.settings.of_state_dict(groups) if groups else {}
        if self._is_whole:
            return {"/whole": saved} | settings
        pairs = [
            (it["params"], own["params"])
            for it, own in zip(groups or (), optimizer.param_groups, strict=False)
        ]
        if not pairs or any(len(numbers) != len(own) for numbers, own in pairs):
            raise ValueError(
                "nothing was loaded: release 0.5.0 saved this optimizer without its parameters' names, and "
                "it has others now. Resume and save once with the model as it was"
            )
        states = {it: saved["state"].get(nth, {}) for pair in pairs for nth, it in zip(*pair, strict=True)}
        return self._flatten(states) | settings

    def refuse_misfit(self, saved: Values, values: Values) -> None:
        if saved and self._is_whole != ("/whole" in saved):
            raise ValueError(
                f"nothing was loaded: a {type(self.chain[-1]).__name__} cannot take the saved optimizer's "
                "state, since only one of them has a state_dict() of its own. Build it as it was saved"
            )
        own = {name for names in self._names(self.chain[-1]) for name in names}
        trainable = {name for name, it in self._of_model().items() if it.requires_grad}
        groups = [it["names"] for it in saved.get("/groups", ())]
        if lost := [it for it in groups if own.isdisjoint(it) and not trainable.isdisjoint(it)]:
            raise ValueError(
                f"nothing was loaded: the optimizer lacks the saved groups {lost}, with their state. "
                "Add them before this call, or freeze those parameters"
            )
        self.settings.refuse_misfit(saved, values)

    def keep(self) -> Callable[[], None]:
        """Returns a function that puts the present state back. A load leaves the old tensors as they are."""
        if self._is_whole:
            return keep(self.chain[-1])
        groups, state, kept = self._inner.param_groups, self._inner.state, dict(self._inner.state)
        return lambda: self._set(groups, state, kept)

    def load(self, saved: Values) -> None:
        if "/outer" in saved:
            self.set_outer_states(saved["/outer"])
        if self._is_whole:
            if saved:
                self.chain[-1].load_state_dict(saved["/whole"])
            return
        numbers = {name: nth for nth, name in enumerate(self.parameters())}
        states: dict[int, Values] = {}
        for path, it in saved.items():
            if (name := path.rpartition("/"))[0]:
                states.setdefault(numbers[name[0]], {})[name[2]] = it
        inner, groups, state = self._inner, self._inner.param_groups, self._inner.state
        theirs = saved.get("/wrappers", {})
        others = {it: theirs[key] for key, it in self._of_wrappers().items() if key in theirs}
        state.clear()
        inner.load_state_dict({**inner.state_dict(), "state": states})
        self._set(groups, state, {**inner.state, **others})

    def _set(self, groups: list[Any], state: dict[Tensor, Any], contents: dict[Tensor, Any]) -> None:
        """Wrappers and schedulers hold on to the first two, which PyTorch's load replaces."""
        self._inner.param_groups, self._inner.state = groups, state
        state.clear()
        state.update(contents)


def _within(values: Values, prefix: str) -> Values:
    return {key.removeprefix(prefix + "/"): it for key, it in values.items() if key.startswith(prefix + "/")}
