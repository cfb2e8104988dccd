//! An entry node passes small pushes on to their leaders, so that a client needs one message for each replica set.
//!
//! The shards of a set have different leaders, which evens out the bytes. Where pushes are a few rows, messages
//! cost more than bytes, so a client hands all of a set's pushes to one member. That member sends them on with
//! those of all other clients, once a turn, and the answers come back the same way. It keeps each push, so
//! the leader need not send it the bytes back (`link/relayed_payloads.rs`).
//!
//! A client that cannot reach a leader at all opens its sessions and sends all its pushes this way.
//!
//! A relay is only part of the network. It may lose or delay what it carries, and it promises nothing.

use embedps_protocol::peer::{Note, RelayedRequest};
use embedps_protocol::{Address, Decline, Epoch, Op, Response, ShardId, Team};

use super::Node;
use crate::asker::{Asker, Route};
use crate::push::Proposal;
use crate::split::parent_of_connection;
use crate::{ConnectionId, Screened};

impl Node {
    /// Gives the push to this node's replica, or to its leader if the client asked for that.
    pub(super) fn submit_or_relay(&mut self, asker: Asker, shard: ShardId, push: Proposal) {
        if self.replicas.get(&shard).is_none_or(|replica| replica.fate().is_some()) {
            return self.cx.respond(asker, None, Err(Decline::NotHere));
        }
        match (self.next_stop(asker, shard), push) {
            (Some(leader), Proposal::Push { tag, writer, claims, tables_version, batch, .. }) => {
                self.relay(asker, &leader, Op::Push { shard, tag, writer, claims, tables_version, batch });
            }
            (_, push) => self.with(shard, |replica, cx| replica.submit(cx, asker, push)),
        }
    }

    /// The leader to which the asker's request should be passed on, if any. It is passed on at most once.
    pub(super) fn next_stop(&mut self, asker: Asker, shard: ShardId) -> Option<Address> {
        if asker.route != Route::EntryNode || self.cx.stopping {
            return None;
        }
        let replica = self.replicas.get_mut(&shard).filter(|it| it.fate().is_none() && !it.is_leader())?;
        replica.begin_relay(&self.cx)
    }

    pub(super) fn relay(&mut self, asker: Asker, leader: &Address, op: Op) {
        let (process, connection) = (self.cx.process, asker.connection.0);
        self.cx.send(
            leader,
            Note::Relay(RelayedRequest {
                process,
                connection,
                id: asker.id,
                epoch: asker.epoch,
                kept: None,
                team: asker.team,
                op,
            }),
        );
    }

    pub(super) fn handle_relay(
        &mut self,
        from: &Address,
        request: RelayedRequest,
        screened: Option<Screened>,
    ) {
        let RelayedRequest { process, connection, id, epoch, team, op, .. } = request;
        let map = self.cx.map.clone().filter(|map| map.nodes.contains_key(from));
        let Some(map) = map.filter(|_| op.relayable_to().is_some() || matches!(op, Op::Split { .. })) else {
            return;
        };
        if !self.cx.out.relays.contains_key(&process) {
            self.cx.out.relays.retain(|_, node| node != from);
            self.cx.out.relays.insert(process, from.clone());
        }
        let asker =
            Asker { connection: ConnectionId(connection), id, route: Route::Relay { process }, epoch, team };
        if let Some(result) = self.route(&map, asker, op, screened) {
            self.cx.respond(asker, None, result);
        }
    }

    /// After a restart the same number names another client's connection, which must not get this answer.
    pub(super) fn handle_relayed(&mut self, process: u64, connection: u64, response: Response) {
        if process != self.cx.process {
            return;
        }
        if let Some(parent) = parent_of_connection(connection) {
            self.with(parent, |replica, cx| replica.hear_child(cx, response));
        } else {
            self.cx.cover("push answered through a relay");
            let asker = Asker {
                connection: ConnectionId(connection),
                id: response.id,
                route: Route::EntryNode,
                epoch: Epoch::NONE,
                team: Team::UNCONFINED,
            };
            self.cx.note_failed_upload(asker, &response.result);
            self.cx.out.respond(asker, Response { map_version: self.cx.map_version(), ..response });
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
        for (process, responses) in [(earlier.cx.process, 0), (node.cx.process, 1)] {
            let result = Ok(Answer::Saved { claim: Default::default(), credit_bytes: 0 });
            node.handle_relayed(process, 0, Response::bare(7, result));
            let outputs = node.poll(Time::default());
            assert_eq!(outputs.filter(|output| matches!(output, Output::Response(..))).count(), responses);
        }
    }
}
