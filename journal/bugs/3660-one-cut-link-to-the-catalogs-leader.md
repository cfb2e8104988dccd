# 3660: One cut link to the catalog's leader

**Found** when links were first [cut between voters](../decisions/1410-a-link-that-is-cut-between-two-voters.md), and shown on real processes by the tester of known limits.

**How it showed.** A client that could not reach the catalog's leader trained on, but could not create or restore a table, drain a node or pause repairs.
A node that only that leader could not hear was given up.

**Cause.** Those requests were never relayed, because a paused relay could deliver a creation after the table's drop. Announcements went only over the direct link.

**Fix.** A relayed request names the version of its sender's map, in the epoch that the catalog had no use for. The leader takes it only if no change is under way, and the deltas since that version
hold nothing that the request could undo. A client that still waits sends it again with a newer map. To demand the very same version would starve it beside a job that sets a learning rate at each step.

A node that has made no round trip to the leader for two periods also sends its announcements and reports by way of the catalog's voters, and the answers return that way.
It goes by round trips, since the leader's calls still arrive over a link that is cut one way.

**Tests.** `tests/test_catalog_links.py`, the late creations in `detours.rs`, and the story of the catalog's leader in `cut_links.rs`.

**Cost.** Both need level 2. While the catalog has no leader, its voters get twice the announcements. A paused voter can deliver a dead node's announcement late, which keeps that node for one more grace period.
