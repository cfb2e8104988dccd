# 0050: A node says who it is

## Problem

An address was both a way to a node and its name, and nothing checked that the two agreed. At b37f62a, every test of
`tests/test_names.py` failed. A node that got another's frames answered, truly, that it had no such replica, so leaders
removed sound voters. Seeds were compared with names as text. `init` made a cluster of whoever had announced itself,
even if that node had one.

## Options

- **Put the receiver's name in every frame and request.** That stops the harm, but the connection stays, so a second
  mechanism must end it. It also costs bytes in each message.
- **Say the name and the cluster in the handshake.** Chosen. One check serves nodes, clients and commands. The same
  greeting tells a node who its seeds are, and a client whether its addresses span two clusters. `Note::WrongCluster`
  and the announcements that checked seeds are gone.

For `init`:

- **One host, the least seed,** as before. Nodes that hear different seeds choose different hosts, and behind a service's
  name nobody hears them all.
- **Pledges that expire.** A slow host could use one after its node had given another.
- **Pledges that only their host ends, and a majority of the seeds.** Chosen. The first keeps two clusters from sharing a
  node, and the second keeps the two sides of a partition from making one each. The first seed breaks a tie.

## What is left

- Pledges are in memory. A node that restarts between its pledge and the map may pledge itself again. A second cluster
  then also needs a second `init` at that moment, at a host that cannot hear the first.
- A service's name counts as one seed, so across a partition only the pledges protect it.
- A seed that returns empty hears of its cluster within one announcement. An `init` before that can make a cluster of it
  and other empty nodes, but of no live one.

## What failed

The simulator's late founder was deaf from the start, and so could no longer be a founder. It now goes deaf when the first
map is made, before that is sent.

The new messages shifted the dice, and `a_choked_leader_of_five_is_replaced_though_a_follower_is_choked_too` failed. It
had failed in 3 of 100 seeds before, for a real fault: an entry came between the trial vote and the real one, whose new
term restarted the timers of those who refused it. They now stand soon, and it failed in none of 60.

So did `a_leader_is_elected_though_every_round_trip_outlasts_the_timeout`, in 7 of 100 seeds. In some, the library counted
late answers to one trial vote towards the next, and the winner was deposed. Those are dropped now, and it fails in 3 of the
first 56 seeds, where it failed in 5. Not hastening elections while the majority is far made it worse: 16 of 100.
