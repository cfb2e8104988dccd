# 1390: A default secret that only its user can read

**Problem.** Without a secret a node listened only on loopback, but every user of the machine shares loopback. `nobody` could export
and drop the tables of another user's `embedps up`.

| option | verdict |
|---|---|
| Require `EMBEDPS_TOKEN` | One more step before the first cluster, in every shell. |
| Ask the kernel who the caller is | TCP has no peer credentials. A lookup of the socket fails across network namespaces and behind a proxy. |
| A secret in each data folder | Clients know an address and no folder, and separately started nodes share none. |
| **One file for each user** | Chosen. Everything that reads `EMBEDPS_TOKEN_FILE` already rereads and withdraws secrets. |

Only the last was built.

**Where.** Under `XDG_STATE_HOME`, because people put `~/.config` into version control. A home counts only if it is the user's own:
a service or a container has none, and `sudo` may keep the caller's, where a file of root's would lock the caller out. The file is then
in `/tmp`. Another user can take that name first, which gives an error and no access.

**Who makes it.** Only nodes, by a rename that replaces nothing, so all that start at once agree. They also make it anew when it has been
deleted, so the owner is never locked out of a running cluster. A caller may start before the first node. Connections already reread
their files when turned away, but the greeting of seeds did not, and now shares that code.

**`--insecure`** keeps the empty secret, since it is for several machines that share nothing. A client that was given no secret must reach
both kinds of node, so it tries both. That lets somebody who takes over a dead node's port pose as it. Without TLS they could already
relay a handshake from there, which gives them more.

**The default secret does not allow listening beyond loopback.** Each machine would make another, and the error would come late.

**The status page** showed the hottest IDs to anybody on loopback. It now wants its key, and `up --http` prints a link that has it.
