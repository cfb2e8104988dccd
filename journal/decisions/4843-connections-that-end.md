# 4843: Connections to a gateway do not last

**The problem.** A gRPC channel looks its name up again only when it loses a connection. So a gateway that was added got no call in two minutes, while the first got them all.

| option | verdict |
|---|---|
| Tell users to put a proxy in front, or to poll DNS | Most clients have no setting for polling, and the default would stay wrong. |
| End connections only when the gateways change | A gateway does not know the others. |
| **End each connection at some age, with GOAWAY** | Chosen. gRPC's own servers offer the same. |

The age is drawn between 34 and 45 s. gRPC looks a name up at most every 30 s, so a shorter one would gain nothing, and this one leaves 15 s of the minute for DNS.
Calls under way are finished as at a stop, and new ones go to the next connection. The cost is one handshake for each caller in that time. During it, the caller counts among the strangers again.

The listen backlog was the library's default. It is now a node's 4,096, since all rankers may connect at once.
