# 0518: A log took a node past its memory when it started

**How it showed.** After 3,840 requests with long names, a node that ran in 23 MiB took 248 to start, with a limit of 128.

**Cause.** A start holds all of the log but the payloads. Only the number of entries was bounded, not the bytes of commands and maps.

**Fix.** Those bytes are counted (`replica/directories.rs`). Checkpoints keep them to a sixth of the buffers' memory, and at twice that the log counts as full. A file of the log takes at most an eighth of that memory, since a start reads the first one whole.

**Cost.** More checkpoints where entries are tiny or maps change often. Below 1 GiB the log has smaller files.

**Test.** `test_no_log_takes_a_node_past_its_memory_limit_when_it_starts`.

**Attacked.** With 1,000 tables of long names and 270 changes of the map on nodes of 96 MiB, one of them down, and then restarts: no push waited long, and no start took much. `directories-uncounted` is caught.
