# 3723: Prefetched rows outlived another client's restore

**Found by.** The tester of clients, by reading.

**How it showed.** A module returned a row from before the restore, after a pull of the same client had returned the restored one.

**Cause.** Prefetched rows were compared only with the table's object, which another client's restore does not renew.

**Fix.** They are also compared with the client's map. A client that has not heard of the restore still uses the rows that it has pulled.

**Tests.** `test_no_prefetched_row_outlasts_the_news_of_another_clients_restore`.

**Cost.** A few looks at the local map for each table and step.
