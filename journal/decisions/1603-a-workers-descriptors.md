# 1603: A worker's descriptors

**Problem.** A worker ends up connected to every node. It held 1,005 descriptors at 999 nodes, and the usual soft limit is 1,024. The training program could then open no file.

| option | verdict |
|---|---|
| Raise the soft limit. | Needed, but the program's own files would then get numbers above 1,023, on which `select` fails. |
| Close the least used connections. | A large step uses every leader, so each step would pay for hundreds of handshakes. |
| Raise it, and move each socket to a number above 1,023. | Chosen. It is one `fcntl` for each connection. |

Under a hard limit below 4,096, a quarter of the numbers is left to the program. A connection that finds no other fails, the client goes through the
nodes that it has, and an error about a shard names `ulimit -Hn`. The tests run both cases against 450 stub nodes, with a limit of 128.

Against 1,536 stub nodes with 8,192 shards, and limits of 1,024 and 4,096, a worker held 1,548 descriptors, and its next file got the number 9.
