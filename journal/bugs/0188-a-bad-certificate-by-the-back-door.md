# 0188: One restart made all nodes take a bad certificate

**How it showed.** A certificate with the wrong name was handed to three nodes, which kept the old one. One was restarted. Within
5 s the other two served the bad one too, and nobody could connect.

**Cause.** A node that is turned away reads its files again, and that reading did not know the node's name, and so checked
nothing.

**Fix.** The credentials keep the node's name from before it makes any connection, and there is one `reload`, which checks. A node
that starts on a bad certificate has no other. As before, it warns, callers turn it down and say why, and it takes a sound one as
soon as there is one.

**Tests.** `test_running_nodes_keep_their_certificates_when_a_peer_restarts_with_a_bad_one`. Planted: `certificate-unchecked`.

**Cost.** Nothing.

**Attacked.** With one node restarted on a misnamed certificate, the other two led all shards, and no push took over half a second in
25 s. `status` named the fault, files of zeros changed nothing, and a sound certificate healed the cluster without a restart.
