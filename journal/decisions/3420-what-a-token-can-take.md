# 3420: What a token can take, and the check that bounds it

Testers got round five limits with a team's token, and one team could use up everybody's tables, writers, cuts and sessions.
Some limits were checked only by the client, and no part behind the connection knew whose a request was.

## Requests carry their team

A `Team` is eight bytes: a hash of the prefix, and its length. It goes with the asker and through relays, and at level 2 into the
payload of the entries that open a session, take a cut or add tables.

| option | why not |
|---|---|
| Check at the connection, against the node's map | Requests that arrive together all see the same map. |
| Put the team into the top bits of session keys | Clients of 0.3.0 compare the key in the answer with their own. |
| A setting for each limit | The default would stay unsafe. |
| Equal shares | Nodes do not know how many teams there are, since tokens are made offline. |

Sessions and cuts can be taken back, so the team with most gives way. Tables and writers cannot, and a worker should keep its
connection. There a team may hold seven eighths of what the others leave. Half would protect more teams from each other, but
would halve the limits of a cluster with one team.

## Each request

Every request is first bounded in size and number by its connection (`node/quota.rs`, `intake.rs`, `outlets.rs`), and confined
to its role and prefix (`protocol/access`). One that is logged also needs a place in the leader's inbox and in the log.

| request | what it can take | the check on the server |
|---|---|---|
| `Pull`, `Scan`, `Changes` | memory for answers; the rows' time | `Pull::measure`, `Pulls::find_room`; for read tokens `huge_pulls.rs` and `rows/share.rs` |
| `Changes` | the list of changed IDs | `Rows::limit_changes` |
| `Map`, `WorkerMap`, their latest forms, `Inspect`, `DiskSize`, `FindLeader` | the driver's time | for read tokens `allowance.rs` |
| `Barrier` | a place in a queue | `read/barriers.rs` |
| `Push` | rows and disk; crowds; positions; refusals | `Account::find_room`; `crowds.rs`; `Writers::is_within_share`; `Refusals::hoarders` |
| `Offer`, a declined push or opening | a grant; later expiry | `grants/inbox.rs`; `Aging`, by team |
| `OpenSession` | a session; a place in line | `Sessions::cutoff`; `Openings`, by team |
| `Writers` | names and positions | `Writers::room_bytes`, `Writers::is_within_share` |
| `Cut` | one of 64 cuts; memory and disk | `Cuts::least_missed`; `Spools` |
| `CutWriters` | one page | `Cuts::writers` |
| `CreateTable`, `EditTable`, `Restore` | tables, former names and reserved memory | `ClusterMap::check_bounds`, `catalog/table_room.rs` |
| `CloseSession`, `DropTable`, `SetRate`, `AwaitTables` | nothing that lasts | |

## What is left

- A train token's rate is not limited. Teams of one role share its room for unfinished requests and unread answers.
- Teams share the list of changed IDs, so one team's follower can make another's start anew.
- When restores crowd a node, it gives up the newest, and not the largest.
- The simulator has no teams. Unit tests and tests on real processes cover these rules.
