"""The exceptions. Each can be pickled, so it survives the way back from a worker process."""

from collections.abc import Sequence


class Error(Exception):
    """Any failure other than a bad argument."""

    __module__ = "embedps"


class ConnectError(Error):
    """No node could be reached, the secret or the version is wrong, or the cluster is not initialized."""

    __module__ = "embedps"


class TableNotFound(Error):
    """There is no table of that name, or since it was opened, it was dropped or lost its name to another."""

    __module__ = "embedps"


class TableRestored(Error):
    """A restore has replaced the table since it was opened, and nothing was sent.

    Go back in your data to where the snapshot was taken, and call `client.table(name)`. Then all of this
    client's objects for that table push again.
    """

    __module__ = "embedps"


class SnapshotError(Error):
    """A snapshot or a restore has failed. The message of a restore says whether it has changed anything."""

    __module__ = "embedps"


class TableConflict(Error):
    """The table exists with another definition."""

    __module__ = "embedps"


class ShardUnavailable(Error):
    """Some shards did not answer in time, or their windows of pushes stayed full.

    Attributes:
        shards: Their numbers. It is empty if what is unavailable is the catalog of tables.
    """

    __module__ = "embedps"

    def __init__(self, message: str, shards: Sequence[int] = ()) -> None:
        Error.__init__(self, message)
        self.shards = list(shards)


class PushError(Error):
    """A push was not saved on every shard. From `flush` or `close`, it sums up all pushes that failed.

    Attributes:
        saved: The shards that applied their part, exactly once.
        refused: The shards that did not, and never will. The message says why.
        in_doubt: The shards that may or may not have. Pushing that part again may apply it twice.
    """

    __module__ = "embedps"

    def __init__(
        self,
        message: str,
        saved: Sequence[int] = (),
        refused: Sequence[int] = (),
        in_doubt: Sequence[int] = (),
    ) -> None:
        Error.__init__(self, message)
        self.saved, self.refused, self.in_doubt = list(saved), list(refused), list(in_doubt)


class Fenced(PushError):
    """This client no longer holds its writer's name: a newer process has taken it, or it was forgotten.

    `embedps recover` fences every writer too. No later push of the client is applied, so the process
    should end.
    """

    __module__ = "embedps"


class ClosedTooSoon(ShardUnavailable, PushError):
    """`close` ran out of time, and gave up the pushes that were waiting for these shards."""

    def __init__(self, message: str, shards: Sequence[int] = (), *outcomes: Sequence[int]) -> None:
        ShardUnavailable.__init__(self, message, shards)
        PushError.__init__(self, message, *outcomes)


class PushUnconfirmed(RuntimeError):
    """In a daemonic process, or a task of a `ProcessPoolExecutor` or of Ray, a push has failed or timed out.

    It is no `Error`, since the push was sent and must not be repeated. Its message says what happened.
    """

    __module__ = "embedps"


class PushesLost(RuntimeWarning):
    """Shards have lost pushes that they had acknowledged to this client, and an operator has accepted that.

    It is a warning, and the client goes on. It names the shards. The client hears from them one by one,
    so one `embedps recover` of many shards can give several warnings.
    """

    __module__ = "embedps"


class HugeGradient(RuntimeWarning):
    """A push has gradients so large that the state of Adagrad, Adam or FTRL will hold their rows still.

    It is a warning, which comes before the push is sent. If a filter makes it an error, nothing is sent.

    Attributes:
        table: The table's name.
        ids: All the IDs that had one.
    """

    __module__ = "embedps"

    def __init__(self, message: str, table: str = "", ids: Sequence[int] = ()) -> None:
        RuntimeWarning.__init__(self, message)
        self.table, self.ids = table, list(ids)
