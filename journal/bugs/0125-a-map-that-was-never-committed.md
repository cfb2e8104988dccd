# 0125: `recover` of the catalog took a map that was never committed

**How it showed.** The catalog's leader crashed with unanswered requests in its log. Its followers went on, and were later destroyed. After `recover`, sound shards deleted a table's rows.

**Cause.** The old leader applied its whole log, and the resulting map won by its version alone.

**Fix.** That map is taken only if it was made of the newest that a node holds (`Takeover::map`). The end of the log is still applied, since it may have been acknowledged.

**Test.** `test_recover_of_the_catalog_prefers_a_committed_map_to_a_deposed_leaders_log`.

**Cost.** None.
