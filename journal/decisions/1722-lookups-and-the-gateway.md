# 1722: Lookups and the gateway

**Problem.** A ranker got random initial values for an unseen ID, and only Python could read rows at all.

**A lookup** is a pull with one bit set. To say which IDs have no row, a bitmap or a further word would change every answer's size, and with
that the slicing, the memory bounds and the matrices that rows land in. But rows are always finite, and a word of ones is NaN in all three
wires. So an absent row begins with that word, and nothing else changed.

**Tokens.** The gateway could check tokens itself, but it would need the cluster's secret, and a second copy of the rules on prefixes
and expiry. It opens one client for each token instead, and the nodes judge. The price is a set of connections for each token, and a bound of 256.

A node without a secret admits only its own user. An open loopback port would undo that, and a token would spoil the first try with `grpcurl`.
So such a gateway finds the caller's socket in `/proc/net/tcp`, and compares its user.

**No protoc.** `protox` compiles the file for the server, and `goprotoc` for the tests' Go client. The server's copy declares the floats
as bytes, which is the same on the wire, so they are copied at once. I did not measure that by itself. The Go client is generated from the unchanged file.

**Its own loop over connections.** The calls go through tonic's services, but hyper serves the connections. Renewed certificates, the
caller's user and the closing of connections that never show a token all need the socket.

**The target is missed with Go's defaults.** The gateway was to add at most 1 ms to the p99 of a lookup of 500 IDs beside training.
These are three runs of `benchmarks/lookup_latency.py 25` at 32b427c4, on a quiet AMD EPYC with 32 cores, in ms:

| | p50 | p99 |
|---|---|---|
| Python client | 0.66, 0.98, 0.97 | 1.99, 2.53, 2.51 |
| Go, through the gateway | 1.29, 1.83, 1.81 | 3.17, 3.80, 4.15 |
| added | 0.63, 0.85, 0.84 | **1.18, 1.27, 1.64** |

I suspected HTTP/2's windows and the hops between threads. One run of 30 s on a shared machine, without training and with the variants in turns, points to the client instead:

| | p50 | p99 |
|---|--:|--:|
| Python client | 0.95 | 1.42 |
| gateway with four threads | 1.50 | 2.99 |
| with one thread | 1.38 | 2.94 |
| that, and windows of 4 MiB in Go | 1.32 | 2.80 |
| one thread, and `GOGC=3000` | 1.32 | 2.36 |

The test's Go client has almost no heap, so it collects garbage every few calls. On the shared machine, in alternating runs of 10 s beside training, the gateway added
1.62, 1.68 and 1.40 ms to the p99 with Go's default, and 0.77, -0.12 and 0.65 ms with `GOGC=3000`. That was not confirmed on a quiet machine, so it is no claim.
A ranker with a large heap should be nearer the second case. The default stays at four threads, since one gained nothing at the p99.
