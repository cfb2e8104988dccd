"""Bugs in whom a connection reaches, and in which nodes make a cluster."""

from planted.bug import Bug, Edit, RustTest, story

LOBBY = "crates/replica/src/node/lobby.rs"
# The referee may see it first, since both clusters have a shard 0.
TWO_CLUSTERS = "have made two clusters|a term has two leaders"

BUGS = [
    Bug(
        "any-node-will-do",
        "A connection to a member is kept though it has reached another node.",
        [Edit("crates/net/src/identity.rs", "reached.name != *address", "@ && false")],
        RustTest(
            "crates/net/tests/messages.rs",
            "a_member_must_be_the_one_that_is_meant_and_a_seed_may_be_anybody",
            "another node is accepted",
        ),
    ),
    Bug(
        "pledged-twice",
        "A node pledges itself to every host that asks.",
        [Edit(LOBBY, "if self.pledge.is_none() &&", "if self.pledged_to(from).is_none() &&")],
        story("seeds", "two_hosts_that_share_nodes_make_one_cluster", TWO_CLUSTERS),
    ),
]
