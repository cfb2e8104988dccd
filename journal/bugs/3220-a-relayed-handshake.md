# 3220: Another local user took over a handshake, or collected the owner's pushes

**Found by** the tester of the known limits.

**How it showed.** Under default settings, a user without any secret listened on a stopped node's port, passed the handshake of the owner's
`embedps status` on to a running node, and dropped a table. With all nodes down, `embedps serve --insecure` on that port got the owner's pushes.

**Causes.** Without TLS, a proof covered nothing of its connection. And a client without a given secret also tried the empty one.

| option | why not, or why |
|---|---|
| Bind the proof to both socket addresses | It breaks forwarded ports, containers and service addresses. |
| The same, on loopback only | `ssh -L` and `kubectl port-forward` are on loopback, and the hole is also open on a shared host's public address. |
| Ask the kernel who owns the other socket | It cannot see through a forwarder. |
| Authenticate each message with a derived key | That is a record layer of our own, and a relay still reads the rows. |
| Always use TLS with a throwaway key | It is the simplest rule. But every row would be encrypted, and every connection would need TLS's buffers, to stop a user who cannot capture packets. Not measured. |
| Compare the addresses, and use such TLS only where they differ | Chosen. A direct connection costs 33 bytes and no round trip more. |

The comparison needs no trust: the proofs cover its outcome. Local addresses also name the boot and the network namespace, because one user can
have the same pair of loopback addresses on two machines whose owner shares a home between them. The greetings' levels say whether both sides
compare, and the proofs cover those too, so a relay cannot pass for an older release.

A client now takes a node without a secret only with `EMBEDPS_INSECURE=1`, or if it knows the node otherwise: by a certificate, or because the kernel
says that its own user holds the other end of a direct connection. The first fix lacked the last, and so locked users out of their own open nodes.
The second read all of `/proc/net/tcp` for each connection, and the tester of this fix saw 300 clients take 50 s instead of one. Now the kernel is asked for the one socket.

**Cost.** A forwarded connection takes one round trip more, and what TLS costs. Callers of `serve --insecure` nodes from other machines or users must set the variable.

**What stays.** A program of 0.3.0 binds nothing, so its handshakes can be relayed until it is upgraded.

**Tests.** `test_relays.py`, and `test_no_caller_takes_another_users_open_node_unasked`. The proxies that stage faults at a request could no longer
read it, so they now answer the handshake themselves, with the cluster's secret.
