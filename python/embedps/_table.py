"""A table: pull its rows, and push their gradients."""

import math
import warnings
import weakref
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embedps import _daemons, _native, _ray_tasks
from embedps._alterations import plan_alteration
from embedps._arguments import (
    AVAILABLE_TIMEOUT_S,
    DEFAULT_TIMEOUT_S,
    Ids,
    Mask,
    Rows,
    as_batch,
    as_gradients,
    as_ids,
    as_seconds,
    as_timeout,
)
from embedps._changes import Changes
from embedps._connection import Connection
from embedps._definitions import (
    INITIALIZERS,
    OPTIMIZERS,
    Definition,
    Initializer,
    Lifetime,
    Optimizer,
    State,
    Storage,
    Wire,
)
from embedps._errors import HugeGradient, TableNotFound
from embedps._handles import Handle
from embedps._scans import arrow_batches
from embedps._timeouts import Timeout, WhileServing, countdown

if TYPE_CHECKING:
    import pyarrow

# What `load` sends in one call.
LOAD_CHUNK_BYTES = 4 << 20
HUGE_GRADIENT = _native.HUGE_GRADIENT

# By each table's cluster and origin.
_assigned = Counter[tuple[str, int]]()


def assigned_rows(table: "Table") -> int:
    """How many this process has loaded or assigned, through any client."""
    return _assigned[table._connection.cluster, table._native.origin]


class Table:
    """Rows of `dim` float32, one for every 64-bit ID. Get one from `Client.table`.

    `ids` is always a flat array of uint64 or int64 (read as its bits), or other integers. IDs may repeat, and
    there may be none. Arrays may be reused as soon as a call returns.
    """

    def __init__(self, connection: Connection, native: _native.Table) -> None:
        self._connection = connection
        self._native = native
        self._name = self._opened_as = native.name
        self._was_renamed = self._is_clone = False
        # Which of "optimizer" and "init" a call that could have created the table did not give.
        self._left_out: frozenset[str] = frozenset()
        connection.tables.add(weakref.ref(self, connection.tables.discard))

    @property
    def name(self) -> str:
        """The object stays with its table through a rename, though this may not show another client's yet."""
        return self._name

    @property
    def dim(self) -> int:
        return self._native.dim

    @property
    def optimizer(self) -> Optimizer:
        """As the table was created or last altered. `set_lr` does not show here."""
        kind, fields = self._native.optimizer
        return OPTIMIZERS[kind](**fields)

    @property
    def lr(self) -> float:
        """The learning rate when this object was opened, or after its last `set_lr`."""
        return self._native.lr

    @property
    def lifetime(self) -> Lifetime:
        fields = self._native.lifetime
        fields["candidates"] = fields["candidates"] or Lifetime.candidates
        return Lifetime(**fields)

    @property
    def init(self) -> Initializer:
        kind, fields = self._native.init
        return INITIALIZERS[kind](**fields)

    @property
    def seed(self) -> int:
        return self._native.seed

    @property
    def wire(self) -> Wire:
        return self._native.wire

    @property
    def storage(self) -> Storage:
        return self._native.storage

    @property
    def state(self) -> State:
        """What the servers keep the optimizer's state in."""
        return self._native.state

    def _known(self) -> _native.Table:
        """What the object stands for in the client's map: its table, or what restores put in its place."""
        if (present := self._connection.native.present(self._native)) is None:
            raise TableNotFound(f"table {self.name!r} has been dropped; open it again by its name")
        return present

    def _definition(self) -> Definition:
        return Definition(
            self.dim, self.seed, self.optimizer, self.init, self.lifetime, self.wire, self.storage, self.state
        )

    def __repr__(self) -> str:
        return f"Table({self.name!r}, dim={self.dim}, optimizer={self.optimizer}, init={self.init})"

    def pull(self, ids: ArrayLike, timeout: Timeout = DEFAULT_TIMEOUT_S) -> Rows:
        """Returns float32 `[len(ids), dim]`, in the order asked.

        The rows hold every acknowledged push of this client, and all others' acknowledged more than 200 ms
        before the call. A row that was never pushed has its initial value.

        Raises:
            ShardUnavailable: Some shards did not answer within `timeout` seconds. By default it waits for
                as long as they make progress, and for 30 s after that.
        """
        return Pull(self._connection, {self: ids}, as_timeout(timeout)).rows()[self]

    def prefetch(self, ids: ArrayLike, timeout: float | None = None) -> Handle[Rows]:
        """Starts a `pull` in the background. The rows are as fresh as of this call, not of `result`.

        Without a `timeout` it keeps trying for as long as you keep the handle.
        """
        pull = Pull(self._connection, {self: ids}, as_seconds(timeout, math.inf), is_awaited=False)
        return Handle(self._connection, pull.native, lambda: pull.rows()[self])

    def pull_available(self, ids: ArrayLike, timeout: float = AVAILABLE_TIMEOUT_S) -> tuple[Rows, Mask]:
        """As `pull`, but returns `(rows, ok)`. Where `ok`, bool `[len(ids)]`, is false, the row is NaN.

        A shard is left out once it has been failing for two seconds (half a second if most of its nodes
        refuse connections), or when `timeout` is over. From then on it delays no call, and it is back as soon
        as it serves again.
        """
        pull = Pull(self._connection, {self: ids}, as_seconds(timeout), partial=True)
        return pull.rows()[self], pull.native.available(0)

    def lookup(self, ids: ArrayLike, timeout: Timeout = DEFAULT_TIMEOUT_S) -> tuple[Rows, Mask]:
        """As `pull`, for serving. Returns `(rows, found)`, with zeros and `False` for an ID without a row.

        That is an ID that was never pushed, awaits admission, or whose row is deleted, expired or evicted.

        Examples:
            >>> users = client.table("users", dim=2, init=embedps.Normal())
            >>> users.assign([7], np.ones((1, 2), np.float32)).result()
            >>> rows, found = users.lookup([7, 8])
            >>> rows.tolist(), found.tolist()
            ([[1.0, 1.0], [0.0, 0.0]], [True, False])
        """
        return Pull(self._connection, {self: ids}, as_timeout(timeout), lookup=True).found()[self]

    def lookup_available(
        self, ids: ArrayLike, timeout: float = AVAILABLE_TIMEOUT_S
    ) -> tuple[Rows, Mask, Mask]:
        """As `lookup`, but returns `(rows, found, ok)`, and leaves out shards as `pull_available` does.

        Where `ok` is false, nobody knows whether the ID has a row: `found` is false, and the row is NaN.
        """
        pull = Pull(self._connection, {self: ids}, as_seconds(timeout), partial=True, lookup=True)
        return pull.found_and_available()[self]

    def push(
        self,
        ids: ArrayLike,
        gradients: ArrayLike,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
        *,
        batch: int | None = None,
    ) -> Handle[None]:
        """Sends `gradients`, float32 `[len(ids), dim]`, to the table's optimizer, and returns at once.

        The gradients of a repeated ID are summed. Each shard applies this client's pushes in order and
        exactly once. The call waits only while some shard is overloaded, or is `max_unacknowledged` pushes
        (see `connect`) or 256 MiB behind, or all are 2 GiB behind. If it raises, it has sent nothing.

        Args:
            batch: For a client that is a `writer`: a number that is greater than its last in this table. Each
                shard applies the batch once, however often the worker is restarted and pushes it again. It
                goes to every shard, also to those that get none of its rows.

        Raises:
            ValueError: The shape is wrong, a gradient is NaN or infinite, or `batch` is out of order.
            PushError: An earlier push of this thread has failed.
            Fenced: The client no longer holds its writer's name.
            TableNotFound: The table has been dropped, or another table has taken its name, as in a swap.
            ShardUnavailable: Some shards were still that far behind after `timeout` seconds. By
                default it waits for as long as they make progress, and for 30 s after that.
        """
        return push(self._connection, {self: (ids, gradients)}, as_timeout(timeout), batch=batch)[0]

    def push_available(
        self, ids: ArrayLike, gradients: ArrayLike, timeout: float = AVAILABLE_TIMEOUT_S
    ) -> tuple[Handle[None], Mask]:
        """As `push`, but returns `(ack, ok)`. Where `ok`, bool `[len(ids)]`, is false, nothing was sent.

        It leaves out the shards that have been failing for two seconds, or are still full after `timeout`.
        So it takes no `batch`, which would have to count on every shard.
        """
        # A copy, so that `ok` is about the IDs that were sent, whatever other threads do.
        ids = as_ids(ids).copy()
        ack, sent = push(self._connection, {self: (ids, gradients)}, as_seconds(timeout), partial=True)
        return ack, np.ones(len(ids), dtype=np.bool_) if sent is None else sent

    def set_lr(self, lr: float, timeout: Timeout = DEFAULT_TIMEOUT_S) -> None:
        """Changes the learning rate for all workers. It is meant for every few seconds, not for every step.

        It first waits for this client's pushes so far, so they get the old rate and its later ones the new.
        Other workers' pushes get the new rate once their shard has heard of it, usually within a second.
        A scheduler of PyTorch leaves this rate alone: its factor comes on top.
        """
        native, left = self._connection.in_order(as_timeout(timeout))
        self._native = native.set_lr(self._native, lr, left)

    def alter(
        self,
        *,
        optimizer: Optimizer | None = None,
        lifetime: Lifetime | None = None,
        wire: Wire | None = None,
        evict_at_random: bool = False,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
        **settings: Any,
    ) -> None:
        """Changes the settings that you name and no others, for all workers and while they train.

        It returns once every shard has them. Workers that restart with an earlier definition open the table
        as it now is, and undo nothing. Only the settings that get another value are no longer compared.

        Args:
            **settings: Any fields of the table's optimizer or of `Lifetime`, such as `lr` or `expire_after`.
                The optimizer's state stays. Rows that are too old or too many for the lifetime are deleted.
            optimizer: Several settings at once, in an optimizer of the table's own kind.
            lifetime: Likewise. `Lifetime()` turns all of it off.
            evict_at_random: Lets `max_rows` evict rows of a table that does not know which are cold, because
                it has not been trained with an expiry or a `max_rows`.

        Raises:
            ValueError: `optimizer` or `lifetime` would also change a setting that it leaves out, or take back
                one that has changed since this object saw it. Or the optimizer is of another kind, for which
                there is `Client.clone_table`. Or `max_rows` would evict at random.
            Error: The nodes have no room for the new `max_rows` or `candidates`. Nothing has changed.

        Examples:
            >>> users = client.table("users", dim=4)
            >>> users.alter(expire_after=86_400, wire="bfloat16")
            >>> client.table("users", dim=4, wire="float32").wire
            'bfloat16'
        """
        left = countdown(as_timeout(timeout))
        native, _ = self._connection.in_order(left())
        native.tables(float(left()))
        now = Table(self._connection, self._known())
        present = replace(now._definition(), optimizer=replace(now.optimizer, lr=now.lr))
        parts = {"optimizer": optimizer, "lifetime": lifetime, "wire": wire}
        model, names = plan_alteration(self._definition(), present, parts, settings)
        self._native = native.alter_table(self._native, model, names, evict_at_random, left())

    def assign(
        self,
        ids: ArrayLike,
        rows: ArrayLike,
        state: ArrayLike | None = None,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
        *,
        batch: int | None = None,
    ) -> Handle[None]:
        """Sets rows, float32 `[len(ids), dim]`, without admission. Of a repeated ID's rows the last holds.

        It is a push in all else: in order with this client's others, applied exactly once, and flushed.
        But it does not count towards `max_unacknowledged`.

        Args:
            state: The optimizer's, as in the `state` column of an export. Without it the state starts anew.
            batch: As in `push`.
        """
        ids = as_ids(ids)
        rows = as_gradients(rows, len(ids), self.dim, "rows")
        if state is not None:
            rows = np.hstack([rows, as_gradients(state, len(ids), self._native.state_floats, "state")])
        handle = self._edit(ids, rows, batch, timeout)
        _assigned[self._connection.cluster, self._native.origin] += len(ids)
        return handle

    def delete(
        self, ids: ArrayLike, timeout: Timeout = DEFAULT_TIMEOUT_S, *, batch: int | None = None
    ) -> Handle[None]:
        """Makes the IDs as if they had never been pushed, and frees their memory.

        It is a push in all else, so each shard applies all of its part or none. A small or full node
        can refuse a part of several megabytes. Then delete the IDs in several calls.
        """
        return self._edit(as_ids(ids), None, batch, timeout)

    def _edit(self, ids: Ids, rows: Rows | None, batch: int | None, timeout: Timeout) -> Handle[None]:
        left = countdown(as_timeout(timeout))
        native, _ = self._connection.in_order(left())
        return _handle_of(
            self._connection, native.edit(self._native, ids, rows, as_batch(batch), left()), left
        )

    def load(self, weight: Any, ids: ArrayLike | None = None, timeout: Timeout = DEFAULT_TIMEOUT_S) -> None:
        """Assigns a matrix of any size, such as an `nn.Embedding`'s `weight`, and flushes.

        Args:
            weight: An array or a tensor of floats, `[n, dim]`.
            ids: The ID of each row. The default is 0 to n - 1.
            timeout: How long a shard may make no progress, not how long the whole may take.

        Raises:
            ValueError: The table's `max_rows` could evict some of these rows. Nothing has been changed.
        """
        ids = np.arange(len(weight), dtype=np.uint64) if ids is None else as_ids(ids)
        if tuple(weight.shape) != (len(ids), self.dim):
            raise ValueError(f"weight must have the shape {(len(ids), self.dim)}, not {tuple(weight.shape)}")
        step = LOAD_CHUNK_BYTES // (8 + 4 * self.dim)

        def rows_at(at: int) -> Rows:
            rows = weight[at : at + step]
            rows = rows.detach().float().cpu() if hasattr(rows, "detach") else rows
            return np.asarray(rows).astype(np.float32, copy=False)

        if not all(np.isfinite(rows_at(at)).all() for at in range(0, len(ids), step)):
            raise ValueError("nothing was loaded, since a value is NaN or infinite")
        timeout = WhileServing(as_seconds(timeout))
        native, _ = self._connection.in_order(timeout)
        native.check_load(self._native, ids, timeout.stall_s)
        for at in range(0, len(ids), step):
            self.assign(ids[at : at + step], rows_at(at), timeout=timeout)
        self._connection.flush(timeout)

    def changes(
        self, cursor: bytes | None = None, *, wire: Wire = "float32", timeout: Timeout = DEFAULT_TIMEOUT_S
    ) -> Changes:
        """Returns the rows that have changed or gone since `cursor`, for a store of your own.

        Without a cursor, this call and the next ones return every row. Unless the result says `more`, it
        holds every push that was acknowledged before the call. It does not wait for changes. A cursor can
        be used again, and by any process. It follows the table's name, through a restore or a swap too.

        Args:
            wire: The form in which the rows travel. They are float32 again when they are returned.

        Raises:
            ShardUnavailable: Some shards did not answer within `timeout` seconds. The cursor stays good.
            TableNotFound: The name has no table, and is not reserved for one that was renamed.
        """
        native, left_s = self._connection.within(as_seconds(timeout))
        changes = Changes(**native.changes(self._opened_as, cursor, wire, left_s))
        if changes.begun or changes.finished:
            self._connection.changes.add(weakref.ref(changes, self._connection.changes.discard))
        return changes

    def scan(self, timeout: Timeout = DEFAULT_TIMEOUT_S) -> "pyarrow.RecordBatchReader":
        """Flushes, and returns every row once, in Arrow record batches of a few megabytes and in no order.

        Their columns are `id`, uint64, and `vector`, a list of `dim` float32. They hold every push that was
        acknowledged before the call, and maybe later ones. Only a few batches are read ahead, so the table
        may be far larger than this machine's memory. It needs PyArrow, and a read token is enough.

        Raises:
            ShardUnavailable: A shard did not answer within `timeout` seconds.
            TableNotFound: The table was dropped, or replaced by a restore, before the last batch.
            Error: An earlier read of this scan has raised, or was interrupted. Start a new scan.
        """

        def begin() -> _native.Scan:
            self._connection.flush(as_timeout(timeout))
            return self._connection.native.scan(self._native, as_seconds(timeout))

        return arrow_batches(self.dim, begin)

    def stats(self, timeout: Timeout = DEFAULT_TIMEOUT_S) -> dict[str, int]:
        """Returns the table's size and totals, with every push that was acknowledged before the call.

        `rows` take `bytes` of memory in one replica of all shards, and `reserved_bytes` more are set aside
        for `max_rows`. `admitted`, `evicted`, `expired` and `deleted` count the rows that have come and gone
        since the table was created or restored. It asks every shard, so do not call it at every step.

        Raises:
            ShardUnavailable: Some shards did not answer within `timeout` seconds.
        """
        native, left_s = self._connection.within(as_seconds(timeout))
        return native.table_stats(self._native, left_s)

    def shard_of(self, ids: ArrayLike) -> NDArray[np.int64]:
        """Returns each ID's shard number, int64 `[len(ids)]`. It is the same in all tables.

        It changes when the client learns that the shard has been split.
        """
        native = self._connection.native
        shards = native.shard_of(as_ids(ids))
        # In place and afterwards, since the caller may already hold the lists that it compares these with.
        for reference in self._connection.changes.copy():
            if (changes := reference()) is not None:
                for listed in changes.begun, changes.finished:
                    listed[:] = native.heirs(changes.cursor, listed)
        return shards


def renew(connection: Connection, native: _native.Table) -> Table:
    """Returns an object for the table, and has those for the tables that it has replaced push to it too."""
    renew_all(connection, [native])
    return Table(connection, native)


def renew_all(connection: Connection, natives: list[_native.Table]) -> None:
    by_origin = {it.origin: it for it in natives}
    # The copy is made in one step, which other threads' new objects cannot disturb.
    for reference in connection.tables.copy():
        if (table := reference()) is not None:
            native = by_origin.get(table._native.origin)
            if native is not None and native.replaces(table._native):
                table._native = table._native.renewed(native)


def promote_clone(connection: Connection, renamed: _native.Table) -> None:
    """Lets the object from `clone_table` go on under the name that its own client has given it."""
    for reference in connection.tables.copy():
        if (table := reference()) is not None and table._is_clone and table._native.id == renamed.id:
            table._native = renamed


def follow_renames(connection: Connection) -> None:
    """Gives the client's objects the names that their tables have in its map."""
    new_names = {}
    for reference in connection.tables.copy():
        if (table := reference()) is not None:
            old, table._name = table._name, connection.native.present_name(table._native)
            table._was_renamed |= old != table._name
            if old != table._name:
                new_names[old] = table._name
    connection.batches.note_renames(new_names)


class Pull:
    """A pull from one or more tables that has been started."""

    def __init__(
        self,
        connection: Connection,
        ids: Mapping[Table, ArrayLike],
        timeout: Timeout,
        partial: bool = False,
        lookup: bool = False,
        is_awaited: bool = True,
    ) -> None:
        batches = [(_native_table(connection, table), as_ids(keys)) for table, keys in ids.items()]
        self._tables = list(ids)
        native, left = connection.within(timeout)
        self.native = native.pull(batches, partial, left, lookup, is_awaited)

    def rows(self) -> dict[Table, Rows]:
        arrays = zip(self._tables, self.native.rows(), strict=True)
        return {table: rows.reshape(-1, table.dim) for table, rows in arrays}

    def found(self) -> dict[Table, tuple[Rows, Mask]]:
        return {
            table: (rows, self.native.found(nth)) for nth, (table, rows) in enumerate(self.rows().items())
        }

    def found_and_available(self) -> dict[Table, tuple[Rows, Mask, Mask]]:
        pairs = enumerate(self.found().items())
        return {table: (*pair, self.native.available(nth)) for nth, (table, pair) in pairs}


def push(
    connection: Connection,
    gradients: Mapping[Table, tuple[ArrayLike, ArrayLike]],
    timeout: Timeout,
    partial: bool = False,
    batch: int | None = None,
    rate_factors: Mapping[str, float] | None = None,
) -> tuple[Handle[None], Mask | None]:
    """Also returns which IDs were sent, unless all were. The rates' factors are by the tables' names."""
    batches = []
    for table, (ids, values) in gradients.items():
        native, keys = _native_table(connection, table), as_ids(ids)
        batches.append((native, keys, as_gradients(values, len(keys), table.dim)))
    left = countdown(timeout)
    client, _ = connection.in_order(timeout)
    factors = [rate_factors[table.name] for table in gradients] if rate_factors else []
    if (number := as_batch(batch)) is not None and (trained := [it for it, ids, _ in batches if len(ids)]):
        names = (table.name for table in gradients)
        connection.replays.admit_by_hand(number, names, client.is_replay(trained, number), client.stats)

    def on_huge() -> None:
        for table, (_, keys, values) in zip(gradients, batches, strict=True):
            warn_of_huge(table, keys, values, stacklevel=5)

    ack, sent = client.push(batches, factors, partial, number, left(), on_huge)
    if batch is not None:
        connection.batches.note_push([table.name for table in gradients], int(batch))
    return _handle_of(connection, ack, left), sent


def _handle_of(connection: Connection, ack: _native.Ack, left: Callable[[], Timeout]) -> Handle[None]:
    def wait() -> None:
        connection.native.await_push(ack, left())
        ack.check()

    _ray_tasks.note_push()
    _daemons.confirm(wait)
    return Handle(connection, ack, lambda: None)


def warn_of_huge(table: Table, ids: Ids, gradients: Rows, stacklevel: int = 1) -> None:
    # SGD keeps no memory of a gradient.
    if table._native.state_floats == 0 or table.optimizer.max_gradient < HUGE_GRADIENT:
        return
    hit = np.unique(ids[(np.abs(gradients) >= HUGE_GRADIENT).any(axis=1)])
    if len(hit):
        message = (
            f"{len(hit)} rows of {table.name!r} are pushed a gradient of {HUGE_GRADIENT:g} or more, which "
            f"the optimizer's state remembers, so they may hardly move again; the first IDs are "
            f"{hit[:5].tolist()}. table.assign(ids, table.pull(ids)) starts their state anew, and the "
            "optimizer's max_gradient prevents this"
        )
        warnings.warn(HugeGradient(message, table.name, hit.tolist()), stacklevel=stacklevel)


def _native_table(connection: Connection, table: Table) -> _native.Table:
    if not isinstance(table, Table):
        raise TypeError(f"expected a table from Client.table(), not {table!r}")
    if table._connection is not connection:
        raise ValueError(f"table {table.name!r} was opened by another client")
    return table._native
