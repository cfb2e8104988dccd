"""Workers of a crowd that choose no timeout, or open one name again and again.

It is started as workers.py is.
"""

import json
import math
import os
import sys
import time
from pathlib import Path

import embedps
from record import now
from workers import Worker, failed, main


class Patient(Worker):
    def call(self, function, *arguments, timeout=None, **named):
        """Only a default timeout lets a pull wait for its worker's pushes, and begins anew."""
        if timeout:
            return super().call(function, *arguments, timeout=timeout, **named)

        def by_default(*arguments, timeout, **named):
            return function(*arguments, **named)

        by_default.__name__ = function.__name__
        return super().call(by_default, *arguments, timeout=math.inf, **named)

    def opener(self) -> None:
        """Each table that ever has the name has a width of its own."""

        def open_one(name: str, timeout: float) -> embedps.Table:
            """As `embedps bench` does. Only this way leads to the catalog's followers."""
            connection = self.client._connection
            return embedps.Table(connection, connection.native.open_table(name, timeout))

        while self.going():
            if self.rng.random() < 0.1:  # so that every node counts it
                self.pull("sum", self.keys("sum", self.rows, self.rng))
            function = open_one if self.rng.random() < 0.7 else self.client.table
            began, table = now(), self.call(function, "named", timeout=self.timeout)
            if not failed(table) or isinstance(table, embedps.TableNotFound):
                self.note("opened", began=began, dim=None if failed(table) else table.dim)
            time.sleep(self.rng.uniform(0, 2 * self.pause))


if __name__ == "__main__":
    main(Path(sys.argv[1]), json.loads(sys.argv[2]), Patient)
    os._exit(0)
