"""What `Table.changes` returns."""

from dataclasses import dataclass

from embedps._arguments import Ids, Rows


@dataclass(frozen=True, eq=False)
class Changes:
    """Rows that have changed since a cursor. An ID comes at most once, in `ids` or in `deleted`.

    Attributes:
        ids: uint64 `[n]`, in no order.
        rows: float32 `[n, dim]`, as they are now.
        deleted: IDs that have no row now, and read as their initial value. Some may never have had one.
        cursor: For the next call. Save it only once this batch is in your store.
        more: Whether changes were left for the next call, which should then come at once.
        begun: The shards that start over with this batch. Before you apply it, mark all rows in your store
            that `Table.shard_of` puts there. Each row that arrives loses its mark.
        finished: The shards that have sent all their rows with this batch. After you have applied it, delete
            their rows that still have the mark. If a shard is split meanwhile, `Table.shard_of` adds the
            new one to both lists, so that they always go with its result.
    """

    ids: Ids
    rows: Rows
    deleted: Ids
    cursor: bytes
    more: bool
    begun: list[int]
    finished: list[int]
