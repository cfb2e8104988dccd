"""What the `step()` of an optimizer does for the modules that it holds.

Only a *plain* step pushes: that of a class of `torch.optim`, that of ZeRO, or one that `attach` has declared
so. It pushes first, so one that raises has changed nothing and can be tried again, and then it runs with the
stand-ins open. Any other step is code like the loop's. It may clip, skip, or call a plain step, and if it
computes with a stand-in itself, that raises. Some dense layers may have stepped by the time that it calls
one, so that push is queued in the background. So is that of a declared step, once its algorithm has shown
that it does not clip (`_declared.py`).
"""

import threading
import weakref
from collections.abc import Iterable, Iterator, MutableMapping
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

import torch
from torch import Tensor

from embedps._connection import Connection
from embedps.torch import _joins, _merging
from embedps.torch._backward import BackwardPass, is_in_backward
from embedps.torch._declared import Watch, note_decays, unwatched
from embedps.torch._factors import Decays
from embedps.torch._gradient import Gradient
from embedps.torch._held import PLAIN_STEP, Held, members_of, set_own_grad
from embedps.torch._link import Link
from embedps.torch._pushing import prepare, push, queue, skip
from embedps.torch._retries import HalfStep
from embedps.torch._schedules import Group, rate_factor, refuse_doubtful_rate, refuse_old_rates
from embedps.torch._sealed import is_unlisted
from embedps.torch._stand_in import set_open

# The optimizers whose steps `attach` has declared plain.
declared: weakref.WeakSet[Any] = weakref.WeakSet()
_half_steps: MutableMapping[Any, HalfStep] = weakref.WeakKeyDictionary()
# The optimizers whose last step was not plain, and has not returned.
_unfinished: weakref.WeakSet[Any] = weakref.WeakSet()
_thread = threading.local()


class Member(NamedTuple):
    """A module that an optimizer holds."""

    link: Link
    stand_in: Tensor
    group: Group


def begin(
    stack: ExitStack, optimizer: Any, members: list[Member], is_plain: bool, args: Any, options: Any
) -> tuple[Any, Any]:
    """Returns the step's arguments. `stack` must be closed when the step ends."""
    for held in _helds(members):
        if held.opener not in (None, threading.get_ident()):
            raise RuntimeError(
                f"another thread is in a step of the module of {held.names}; build a module on the table for "
                "each thread"
            )
    if is_plain and any(held.opener is not None for held in _helds(members)):
        stack.enter_context(unwatched())
    # The others are in a plain step around this one, which has pushed for them.
    if not (members := [it for it in members if it.link.held.opener is None]):
        return args, options
    closure = options.get("closure", args[0] if args else None)
    if not is_plain and optimizer not in declared:
        stack.push(_OuterStep(optimizer, members, callable(closure)).end)
        return args, options
    stack.push((step := _PlainStep(optimizer, members, closure, is_declared=not is_plain)).end)
    if not callable(closure):
        step.push()
    elif "closure" in options:
        options = {**options, "closure": step.run_closure}
    else:
        args = step.run_closure, *args[1:]
    if not is_plain:
        step.decays = note_decays(stack, optimizer)
    step.set_open(True)
    return args, options


def is_in_unfinished_step(held: Held) -> bool:
    """Whether a step that is not plain has raised, so that nothing tells how far it got."""
    return any(it in _unfinished for it in members_of(held.optimizers))


def note_skip(helds: Iterable[Held]) -> None:
    skip(gradient for held in helds if not held.is_pushed for gradient in held.gradients)


def _helds(members: list[Member]) -> list[Held]:
    return [member.link.held for member in members]


def _wait_for_earlier_pushes(members: list[Member]) -> None:
    for member in members:
        member.link.connection.in_order(member.link.timeout)
        member.link.connection.raise_late()


class _OuterStep:
    """A step that is not plain. What can fail does so first, while it can still be tried again."""

    def __init__(self, optimizer: Any, members: list[Member], has_closure: bool) -> None:
        self._optimizer, self._members = optimizer, members
        self._was_within = getattr(_thread, "is_within", False)
        if not self._was_within:
            with _noting_failure(optimizer, members):
                prepare(it for each in members if not has_closure for it in each.link.held.due())
                _wait_for_earlier_pushes(members)
        _unfinished.add(optimizer)
        _thread.is_within = True

    @torch.compiler.disable
    def end(self, _: Any, error: BaseException | None, __: Any) -> None:
        _thread.is_within = self._was_within
        if is_unlisted(error):
            raise RuntimeError(
                f"{type(self._optimizer).__name__} computes with a stand_in, so it is unclear what its step "
                "means for the rows. If each step() should push their gradients as they are, and does no "
                "clipping or skipping of its own, call embedps.torch.attach(optimizer, plain=True); or "
                f"{PLAIN_STEP}"
            ) from error
        if error is None:
            _unfinished.discard(self._optimizer)
            note_skip(_helds(self._members))


class _PlainStep:
    """It pushes the gradients as they are before the algorithm runs, or after its closure's first call."""

    def __init__(self, optimizer: Any, members: list[Member], closure: Any, is_declared: bool) -> None:
        self._optimizer, self._members, self._closure = optimizer, members, closure
        self._has_pushed, self._is_declared = False, is_declared
        # What a declared step pushes when it ends.
        self._due: tuple[list[Member], list[Gradient]] | None = None
        self._watches: list[Watch] = []
        self.decays: Decays
        # The algorithm may catch the error.
        self._refusal: RuntimeError | None = None
        # While the stand-ins are open, each one's own gradient with its version.
        self._flags: list[tuple[Member, Tensor, int]] = []

    def push(self) -> None:
        optimizer, helds = self._optimizer, {it.link.held for it in self._members}

        def own(member: Member) -> list[Gradient]:
            held = member.link.held
            if held.gradients and any(it.gradients and it not in helds for it in held.sharers()):
                held.refuse("are a part of their table's; give all of its modules to one optimizer")
            return _of_step(optimizer, member, held.due())

        with _noting_failure(optimizer, self._members):
            if (half := _half_steps.pop(optimizer, None)) is not None:
                half.refuse_new_pass()
            # An earlier try of this step may have pushed some, and then raised.
            members = [member for member in self._members if member.link.held.stepping is None]
            if _merging.is_due(optimizer):
                clients = {it.link.connection for it in members}
                merged = _merging.of_all_ranks(optimizer, self._members, own)
                gradients = [it for it in merged if it.tables.connection in clients]
            else:
                gradients = [it for member in members for it in own(member)]
            is_within = getattr(_thread, "is_within", False)
            if self._is_declared:
                prepare(gradients)
                # A step around this one has waited, and cannot be tried again from here.
                if not is_within:
                    _wait_for_earlier_pushes(members)
                self._due = members, gradients
                _unfinished.add(optimizer)
            else:
                _push(optimizer, members, gradients, is_within)
        self._has_pushed = True

    def set_open(self, is_open: bool) -> None:
        """A closing also takes in what the algorithm has done to the stand-ins' own gradients."""
        is_sparse = isinstance(self._optimizer, torch.optim.SparseAdam)
        flags, self._flags = self._flags, []
        while self._watches:
            (watch := self._watches.pop()).end()
            self._refusal = self._refusal or watch.refusal
        for member, flag, version in flags:
            held = member.link.held
            if is_sparse:
                set_own_grad(member.stand_in, flag)
            elif held.flag is None:
                held.clear()
            elif self._optimizer in declared and (held.flag is not flag or flag._version != version):
                held.hold_back("may have been cleared by their last step; call zero_grad() between steps")
        for member in self._members:
            set_open(member.stand_in, is_open)
            member.link.held.opener = threading.get_ident() if is_open else None
            if is_open and (flag := member.link.held.flag) is not None:
                self._flags.append((member, flag, flag._version))
                if is_sparse:
                    set_own_grad(member.stand_in, flag.to_sparse())
                elif self._is_declared:
                    held, stand_in, optimizer = member.link.held, member.stand_in, self._optimizer
                    self._watches.append(Watch(held, stand_in, flag, optimizer, member.group, self.decays))

    def run_closure(self, *args: Any, **options: Any) -> Any:
        """The closure is the loop's code, so the stand-ins are closed for it."""
        torch.compiler.disable(self.set_open)(False)
        loss = self._closure(*args, **options)
        self._after_closure()
        return loss

    @torch.compiler.disable
    def _after_closure(self) -> None:
        # A line search calls it again and again, and that is still one step.
        if not self._has_pushed:
            self.push()
        for member in () if self._is_declared else self._members:
            member.link.held.note_push(self._optimizer)
        self.set_open(True)

    @torch.compiler.disable
    def end(self, _: Any, error: BaseException | None, __: Any) -> None:
        self.set_open(False)
        if error is None:
            if self._refusal is not None:
                raise self._refusal
            if self._due is not None:
                _push(self._optimizer, *self._due, is_queued=True)
                _unfinished.discard(self._optimizer)
                for held in _helds(self._members):
                    held.note_push(self._optimizer)
            self._unscale()
            for member in self._members:
                member.link.held.end_step()
            if not self._has_pushed:
                raise RuntimeError(
                    f"the rows of {self._members[0].link.held.names} were not pushed, because the optimizer "
                    "has stepped without calling its closure; call step() without one"
                )

    def _unscale(self) -> None:
        """A fused step that a GradScaler has lent its scale leaves the gradients unscaled."""
        scale = getattr(self._optimizer, "grad_scale", None)
        if scale is not None and not getattr(self._optimizer, "found_inf", None):
            for held in _helds(self._members):
                held.unscale(1 / scale)


@contextmanager
def _noting_failure(optimizer: Any, members: list[Member]) -> Iterator[None]:
    try:
        yield
    except BaseException:
        for held in (helds := _helds(members)):
            held.has_step_raised = True
        _half_steps[optimizer] = HalfStep(it for it in helds if it.stepping is not None)
        # A GradScaler leaves these behind, and would then divide by its scale twice.
        for lent in "grad_scale", "found_inf":
            vars(optimizer).pop(lent, None)
        raise


def _of_step(optimizer: Any, member: Member, gradients: list[Gradient]) -> list[Gradient]:
    """With the step's sign, loss scale and rate."""
    # A GradScaler leaves it to a fused optimizer to unscale, and to skip the step after an overflow.
    scale, overflow = getattr(optimizer, "grad_scale", None), getattr(optimizer, "found_inf", None)
    if not gradients or _joins.has_run_out():
        return []
    if overflow:
        skip(gradients)
        return []
    member.link.refuse_stale_batch()
    factor = (-1 if member.group.get("maximize") else 1) / (1 if scale is None else scale)
    rate = rate_factor(optimizer, member.group)
    refuse_doubtful_rate(member.link.held, optimizer, member.group)
    refuse_old_rates(member.link.tables, member.link.timeout)
    return [gradient.times(factor)._replace(rate_factor=rate) for gradient in gradients]


def _push(optimizer: Any, members: list[Member], gradients: list[Gradient], is_queued: bool) -> None:
    def on_accepted(connection: Connection) -> None:
        for member in members:
            if member.link.connection is connection:
                member.link.held.note_push(optimizer)

    if gradients and is_in_backward():
        BackwardPass.current().push_at_end(gradients)
    elif is_queued:
        queue(gradients, on_accepted)
    else:
        push(gradients, on_accepted)
    for member in members:
        member.link.held.note_push(optimizer)
        member.link.held.steps += 1
