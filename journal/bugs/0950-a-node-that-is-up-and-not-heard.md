# 0950: Beside a node that was up and not heard, `status` did not name `recover`

**How it showed.** One node lost every packet of over 1,000 bytes, and another rebooted ([906](0906-small-packets-for-small-notes.md)). Their shards refused, and `status` only said to check the links.

**Cause.** It named `recover` for a node that did not answer the command, or whose large packets alone were lost.

**Fix.** If a replica checks its disk and one voter does not hear another, it adds what to do if the links cannot be mended: stop the node whose links are at fault, and run `recover`.

**What stays open.** The outage. The other two hear nothing from that node, so the two histories of [481](0481-a-reboot-before-the-dead-node-is-given-up.md) apply, and it is that line of the README.
Sending still smaller packets would only move the limit. `status` does not say which node is at fault.

**Test.** `beside_a_node_that_is_up_and_not_heard_status_names_recover_and_that_loses_nothing`, and once by hand with real nodes.
`two_replicas_serve_though_one_has_rebooted_beside_a_node_that_is_up_and_not_heard` is expected to fail.

**Attacked.** By reading. Only words have changed, and they put mending the links first. No older test was changed.
