"""Gives a new client a table while the catalog is down, to test what the shards then do for it."""

import embedps


def carried_over(table: embedps.Table, client: embedps.Client) -> embedps.Table:
    """The object that `client` would have got, had it opened the table when the other did."""
    return embedps.Table(client._connection, table._native)
