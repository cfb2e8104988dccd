# 4340: A request costs a node the same however late it is

> **Partly superseded** by [4500](4500-grants-for-a-node.md), [4520](4520-admission-of-pulls.md) and [4700](4700-finish-steps-before-beginning-new-ones.md), which changed its grants and its questions, and added the admission of pulls. Its rule remains.

This first cure was held back at first, because two stories failed with it. [4500](4500-grants-for-a-node.md) has their causes, and what was built next.
The rules and the figures below are those of the first cure.

## The problem, and how we knew

On 513 servers, two replica sets stopped saving while their machines were no slower than the rest. A study then showed the same on one
machine: under 3,000 workers, a set that was offered 110% of its capacity saved 37%, and at 200% it saved 7%. After 20 s at half speed, a set at 80% load
stayed at 41%. Thirty workers never did that. On real one-core machines, release 0.4.0 tipped over in two runs of three, with the same signs.

The study found three loops that hid each other, by switching them off one at a time. These are its figures, for the goodput after the slow 20 s:

| switched off | goodput |
|---|--:|
| nothing | 41, 43, 40 |
| stale credit alone | 41 |
| lapsing grants alone | 40 |
| probes and timed resends alone | 52 |
| stale credit and lapsing grants | 91, 92 |
| all three | 96 to 98 |

1. **Stale credit.** A standing grant is a share among the few sessions that have just pushed, but all 3,000 kept theirs. When the set slowed down, each sent
   244 KB unasked. Those lay in the sockets and drew 15 zero-window probes for each saved part.
2. **Lapsing grants.** After 500 ms a leader took its own unread input for dead workers, granted more, and asked the whole line to offer again.
3. **Probes,** eight for each saved part.

The rule is that a request costs a node the same however late it is, and that the backlog waits at the workers.

## The rig

`benchmarks/crowd/rig.py` is the study's rig, on the report of `embedps bench` and the servers' metrics. Each server sleeps for what its packets
and bytes would cost on the fleet. The network has no loss, and files are in memory. One thing differs from the study. That made its workers act as
if 170 healthy sets stood beside this one, so that a pull was late only after a second. Here a pull is late after some 30 ms, as it is for real
workers of one set. That is harder, and it showed a fourth loop.

## What the first cure does

- **Credit expires** after a second without an answer. All clients of a node together keep 48 MiB for a shard, so a few dozen keep what they had.
- **Grants age 16 times more slowly at a saturated node.** They must lapse in the end, since other shards may be what saturates it. A leader that waits
  for granted pushes is then at no impasse, or it would give way after 6 s.
- **A follower that was asked who leads answers again when it is elected.** The study's prototype sent news under an ID of its own. A tool that counts its
  IDs up could have taken that for an answer. A repeated response is allowed by the protocol already, needs no new level, and reaches workers of 0.4.0.
- **One rule for a late push** (`overdue.rs`) replaces `backpressure.rs`, the proof of delivery, the timeout of five terms, and the queue of shards that had yet to be asked about.
- **A push waits for its turn** beyond its timeout, in a crowd only. Among few workers a timeout means what it did.
- **Hedges were the fourth loop.** With pushes cured, 200% still saved nothing: each pull was served three times. In a crowd, a saturated node now declines a
  hedge unless another voter is silent or slow, and the client's next comes when the wait has tripled. Only a node can tell a paused peer from a busy one.
- **A saturated follower complains only once its leader has seemed slow for longer than an election costs,** which is 2 ms for each client.

## What was not built, and why

- **No probes or timed resends at all.** A paused process keeps its connections, a relay or a full outbox can drop a message, and the simulator drops any.
  So one question remains, after a whole turn (30 s among 3,000 workers), and then at doubling times. A few dozen workers still probe after 150 to 300 ms, which costs little.
- **A relay that declines what it may have lost.** A relayed push is still sent once more, directly, if it is late. That cost does not grow with the wait.
- **`pace.rs`, `budget.rs`, `backoff.rs` and `crowd.rs` remain.** Pace is the only thing that shortens a window behind a narrow link, where no leader has a line.
- **Offers and grants for a whole node.** Only the bound on awaited bytes is the node's now.
- **Admission of pulls.** A burst of thousands still fails steps.

## Figures

Each figure is one run of the checked build, whose capacity was 52 thousand rows a second a server. All runs kept the promises.
They were made before the last few small changes, which are among the wrong guesses below. Real machines have not been tried.

| offered | result | earlier runs on the way |
|---|---|---|
| 110% | 96% saved, no election, 240 MB a server | 91% without the rules for hedges and elections |
| 200% | 84% over seconds 40 to 120, and 93% or more from second 60; no election; 42 steps failed | 90%, and 100% from second 70, with no failed step; 0% without the rule for hedges |
| 1,000% | **39%**, and 3,879 steps failed in the first pulls; no election | 0%, with six elections |
| 80%, with 20 s at half speed | no failed step; the backlog was gone after 40 s | 60 s on full real cores; over 75 s without the rule for hedges |
| the same, new workers on nodes of 0.4.0 | no failed step, but a backlog of 15 s was left after 75 s | |
| 75%, a member cut off for 30 s | no failed step; the backlog was gone 93 s after its return | 41% saved and ten elections, without the rules for hedges and elections |
| 75%, a member paused for 30 s | no failed step; gone after 82 s; pushes waited at most 0.8 s for the next leader | not gone after 85 s, in a run that other work disturbed |
| 60%, a member killed | pushes waited at most 0.5 s | |
| 80%, half of the workers starting at once | **nothing saved for 70 s, and 3,863 steps failed** | |
| 80%, in lockstep | **1,608 steps failed** | |
| 80%, which needs 243 Mbit/s, over one link of 400 and of 200 | no failed step; **31% saved, and 2,275 steps failed** | |
| 110%, with twelve shards | **55%** in the first minute | |

Workers with the old logic saved 6% at 110%, and with only the rules for credit and grants 48%. Both of those runs began with a burst of pulls, so they
overstate the gain. The study's figures above are the better measure of those two rules by themselves. A returning member still takes half of the set's
time for 20 s, and the leads are uneven for a minute after that.

## Wrong guesses

- We took the study's word that declining hedges gains one point. That held only for its patient workers.
- The first version of the rig let half of the workers pull at once before every run. Release 0.4.0 never recovered from that, so it measured the burst and nothing else.
- We took the timed resend for waste alone. It also stopped a client from sending more parts to a stalled leader. Without that, a slowed leader later
  answered 223 pushes in one go, fell silent for 450 ms, and lost its lead to a timeout. A window now sends nothing behind a part that has waited for a second.
- A leader first named the wait of its oldest request even if that was only in a stalled log. Workers then slowed down, and the leader's delay became so short that
  its followers' old delays kept it from handing over. It now names at most two seconds unless it has a line.
- A worker first took any long wait for a line, so a paused leader blocked `push` after four seconds. The wait now counts only up to the leader's last answer to anything.
- The repeated questions to followers had a second use too. Their declines gave a timeout its reason, such as a full disk. So a few clients still ask now and then.
- Six seconds of unbroken suspicion never came, even for a leader at a third of its peers' speed. The time is now a balance, which drains while the leader seems well.
- Three rigs on five cores made the real cores the limit, and 200% then looked like 35%.
