//! In memory mode, a former member keeps its checkpoint until a present voter has one.
//!
//! A repair does not wait for a disk that has no room, so all voters may have an old checkpoint or none. Should they crash, this
//! one is the best that `recover` could find. The node asks them to dismiss it as a stranger with nothing to show, which a
//! replica does only if its last checkpoint has succeeded.
//!
//! In either mode, the checkpoint of a history that `recover` has replaced waits for that answer too. The members that the map
//! shows may all have gone back to disks from before that run, and then such checkpoints are all that is left of the shard.

use std::collections::BTreeMap;

use embedps_protocol::peer::Body;
use embedps_protocol::{Position, ReplicaId, ShardId};

use super::Node;
use super::relics::ask_to_dismiss;

const ASKING_TICKS: u64 = 4;

/// The checkpoints that wait for that answer, each with the name under which the node asks.
pub(super) type Spares = BTreeMap<ShardId, ReplicaId>;

impl Node {
    /// A majority goes on without this node's replica of the shard.
    pub(super) fn give_up_checkpoint(&mut self, shard: ShardId) {
        if self.cx.is_in_memory(shard) && self.checkpoints.contains_key(&shard) {
            self.keep_as_spare(shard);
        } else {
            self.delete_checkpoint(shard);
        }
    }

    /// As [`Node::give_up_checkpoint`], if only the map says so.
    pub(super) fn give_up_unlisted_checkpoint(&mut self, shard: ShardId) {
        if self.has_replaced_relic(shard) {
            self.keep_as_spare(shard);
        } else {
            self.give_up_checkpoint(shard);
        }
    }

    fn has_replaced_relic(&self, shard: ShardId) -> bool {
        let relic_and_group = self.relic(shard).zip(self.cx.placement(shard));
        shard != ShardId::CATALOG
            && relic_and_group.is_some_and(|(relic, it)| relic.history.id != it.members.history.id)
    }

    fn keep_as_spare(&mut self, shard: ShardId) {
        self.spares.entry(shard).or_insert_with(|| ReplicaId(self.cx.nonce()));
    }

    pub(super) fn tick_spares(&mut self) {
        // A new replica of the shard keeps the checkpoint until it has written its own.
        self.spares.retain(|shard, _| match self.replicas.get(shard) {
            Some(replica) => replica.is_overdue_to_retire(&self.cx),
            None => self.checkpoints.contains_key(shard),
        });
        let Some(map) = self.cx.map.clone().filter(|_| self.cx.ticks.is_multiple_of(ASKING_TICKS)) else {
            return;
        };
        let overdue = self.replicas.iter().filter(|(_, it)| it.is_overdue_to_retire(&self.cx));
        let retired = self.unlisted_checkpoints(&map).into_iter().filter(|it| self.has_replaced_relic(*it));
        for shard in Vec::from_iter(overdue.map(|(shard, _)| *shard).chain(retired)) {
            self.keep_as_spare(shard);
        }
        for (&shard, &from) in &self.spares {
            if let Some(placement) = map.placement(shard) {
                ask_to_dismiss(
                    &mut self.cx.out,
                    shard,
                    &placement.members,
                    from,
                    (Position::default(), false),
                );
            }
        }
    }

    /// A note has come for a replica that is not here.
    pub(super) fn hear_of_spare(&mut self, shard: ShardId, to: ReplicaId, body: &Body) {
        let Body::Dismissed { members, .. } = body else { return };
        let is_of_the_map =
            self.cx.placement(shard).is_some_and(|it| members.history.includes(it.members.history.id));
        if self.spares.get(&shard) != Some(&to) || !is_of_the_map || !self.cx.is_held_by_majority(members) {
            return;
        }
        match self.replicas.get(&shard) {
            None => self.delete_checkpoint(shard),
            Some(replica) if replica.is_overdue_to_retire(&self.cx) => {
                self.with(shard, |replica, cx| replica.give_way_to(cx, members));
            }
            Some(_) => {}
        }
    }
}
