# 951: Open: the catalog is handed to a very slow node again and again

**How it showed.** `embedps-sim --lasting --seed 31000422 --trace` fails with "a minority keeps a group electing". Of the catalog's five voters, n0 has a slowed CPU and n1 is paused. The catalog goes from term 3 to 25 in 24 s. In ten rounds n4 loses the lead, n0 is elected, and n4 is elected again, all within 0.15 s. The shards keep their terms, and go on serving.

**Cause.** The messages of the first round show n4 handing over to n0, whose turns take 60 to 80 ms. It gets the votes, but the others hear nothing from it as a leader in time, and elect n4 again. The rest is read from `group/handover.rs`, and is not proved:

- The catalog's heir may be slower by `disk_patience`, 2 s, far more than this seed's election timeout of 175 ms. `votes_in_time` looks only at the disk.
- `RETRY_DELAYS` should space the tries 4, 16 and 32 s apart, yet they come every 1 to 3 s. `note_bids` forgets a bid at any append or heartbeat from the heir in that bid's term, even if the term is over by then.

**Fix.** None was tried. A lead: forget a bid only once the heir has led for a while, and count a node's CPU delay in `votes_in_time`. Whether this happens with the default timeouts is not known.

**Test.** `the_catalog_is_not_handed_again_and_again_to_a_node_that_loses_it_at_once` is expected to fail.
