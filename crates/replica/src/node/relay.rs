//! Passes small pushes on to their leaders, so that a client needs one message for each replica set.
//!
//! The shards of a set have different leaders, which evens out the bytes. Where pushes are a few rows, messages
//! cost more than bytes, so a client hands all of a set's pushes to one member. That member sends them on with
//! those of all other clients, once a beat, and the answers come back the same way.
//!
//! A relay is only part of the network. It may lose or delay what it carries, and it promises nothing.

use embedps_protocol::peer::{Note, RelayedPush};
use embedps_protocol::{Address, Decline, Response, ShardId};

use super::Node;
use crate::ConnectionId;
use crate::context::{Asker, Route};
use crate::replica::Proposal;

impl Node {
    /// Gives the push to this node's replica, or to its leader if the client asked for that.
    pub(super) fn submit_or_relay(&mut self, asker: Asker, shard: ShardId, push: Proposal) {
        let Some(replica) = self.replicas.get(&shard).filter(|replica| replica.fate().is_none()) else {
            return self.cx.respond(asker, None, Err(Decline::NotHere));
        };
        let may_relay = asker.route == Route::Gathered && !replica.is_leader() && !self.cx.stopping;
        match (may_relay.then(|| replica.leader_hint(&self.cx)).flatten(), push) {
            (Some(leader), Proposal::Push { tag, tables_version, batch }) => {
                let (process, connection) = (self.discovery.process, asker.connection.0);
                let push =
                    RelayedPush { process, connection, id: asker.id, shard, tag, tables_version, batch };
                self.cx.send(&leader.node, Note::Relay(push));
            }
            (_, push) => self.with(shard, |replica, cx| replica.submit(cx, asker, push)),
        }
    }

    pub(super) fn handle_relay(&mut self, from: &Address, push: RelayedPush) {
        let RelayedPush { process, connection, id, shard, tag, tables_version, batch } = push;
        if shard == ShardId::CATALOG || !self.cx.map.as_ref().is_some_and(|map| map.nodes.contains_key(from))
        {
            return;
        }
        if !self.cx.relays.contains_key(&process) {
            self.cx.relays.retain(|_, node| node != from);
            self.cx.relays.insert(process, from.clone());
        }
        let asker = Asker { connection: ConnectionId(connection), id, route: Route::Relay { process } };
        self.pace(asker, shard, Proposal::Push { tag, tables_version, batch });
    }

    /// After a restart the same number names another client's connection, which must not get this answer.
    pub(super) fn handle_relayed(&mut self, process: u64, connection: u64, response: Response) {
        if process == self.discovery.process {
            self.cx.cover("push answered through a relay");
            let asker =
                Asker { connection: ConnectionId(connection), id: response.id, route: Route::Gathered };
            self.cx.respond(asker, response.leader, response.result);
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Answer, Time};

    use super::*;
    use crate::{Config, Limits, Output};

    #[test]
    fn an_answer_for_an_earlier_life_of_the_relay_reaches_no_client() {
        let config =
            Config { address: "a".into(), zone: String::new(), join: Vec::new(), limits: Limits::default() };
        let start = |seed| Node::new(config.clone(), Default::default(), seed, Time::default());
        let (earlier, mut node) = (start(1), start(2));
        for (process, responses) in [(earlier.discovery.process, 0), (node.discovery.process, 1)] {
            let result = Ok(Answer::Saved { index: 1, credit_bytes: 0 });
            node.handle_relayed(process, 0, Response { id: 7, leader: None, map_version: 0, result });
            let outputs = node.poll(Time::default());
            assert_eq!(outputs.filter(|output| matches!(output, Output::Response(..))).count(), responses);
        }
    }
}
