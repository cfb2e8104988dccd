# 2100: A sound checkpoint that does not parse stops the node

**Problem.** [1811](1811-the-workers-map.md) left one gap. A frame's checksum was seeded by that of its fields, and only parsing told where those end. So another release's piece or head passed for damage, the replica was given up, and a copy replaced the file.
Reading the code showed a second way to the same end: a piece that parsed, and whose rows the table refused, was called useless, and `recover` then took the shard to have no checkpoint.

| option | verdict |
|---|---|
| Try every possible end of the fields | It hashes the frame once for each byte, and a head can have megabytes of fields. |
| Check all pieces before the start | It reads every checkpoint twice. |
| **Put both lengths into the header** | Chosen. Soundness is known before anything is parsed. Left-over bytes count as not parsing. |

A head stops the start. A piece, or rows that the table refuses, stop the node as it loads, before that replica serves. Its other replicas may have served for a moment. The file stays as it is.
Headers of formats 5 and 6 are still read. This release understands all that those wrote, so there a failure to parse is damage.

**Cost.** One such checkpoint keeps the whole node down until an operator runs the right release or removes the file.
