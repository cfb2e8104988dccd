//! Which of the other members are there, what they can do, and what they know.

use embedps_protocol::peer::Prospects;
use embedps_protocol::{Address, Member, ReplicaId, ShardId, Time};

use super::{Peer, Presence, View};
use crate::consensus::Voters;
use crate::link::{Delays, Links};

impl<'a> View<'a> {
    pub(crate) fn target(&self) -> &'a [Address] {
        self.env.placement(self.shard()).map_or(&[], |placement| &placement.target)
    }

    /// Whether the catalog wants the shard off that node.
    pub(crate) fn is_leaving(&self, node: &Address) -> bool {
        let target = self.target();
        !target.is_empty() && !target.contains(node)
    }

    pub(crate) fn other_voters(self) -> impl Iterator<Item = &'a Member> {
        self.members().voters.iter().filter(move |voter| voter.id != self.meta.id)
    }

    /// When it last heard the voter that has been silent for longest, if any has been for an election timeout.
    pub(crate) fn silent_since(self) -> Option<Time> {
        let heard = |voter: &Member| self.peers.get(voter.id).and_then(|it| it.heard).unwrap_or_default();
        self.other_voters()
            .map(heard)
            .min()
            .filter(|heard| self.env.now > *heard + self.env.election_timeout())
    }

    pub(crate) fn is_present(&self, id: ReplicaId) -> bool {
        let present = |peer: &Peer| {
            peer.standing == Presence::InGroup && peer.heard_within(self.env.election_timeout(), self.env.now)
        };
        id == self.meta.id || self.peers.get(id).is_some_and(present)
    }

    /// Whether the replica is in the group, fresh, and has the leader's entries up to the last change of members.
    pub(crate) fn is_level(&self, id: ReplicaId) -> bool {
        self.is_present(id)
            && self.engine.matched(id) >= self.members().index
            && self.peers.get(id).is_some_and(|peer| peer.fit_since.is_some())
    }

    pub(crate) fn fit_voters(self) -> impl Iterator<Item = &'a Member> {
        self.other_voters().filter(move |voter| self.is_level(voter.id))
    }

    /// One that is silent, or out of the group, has none.
    pub(crate) fn prospects_of(&self, id: ReplicaId) -> Prospects {
        self.peers.get(id).filter(|_| self.is_present(id)).map(|it| it.prospects).unwrap_or_default()
    }

    /// Whether that voter could be handed the lead without running into an impasse.
    pub(crate) fn wants_lead(&self, id: ReplicaId) -> bool {
        self.prospects_of(id).wants_lead
            && self.peers.get(id).is_some_and(|peer| peer.map_version >= self.env.map_version())
    }

    pub(crate) fn another_cannot_relay(&self) -> bool {
        self.other_voters().any(|voter| self.prospects_of(voter.id).cannot_relay)
    }

    pub(crate) fn voters(&self, delays: &Delays) -> Voters {
        let health = |voter: &Member| {
            if voter.id == self.meta.id { Some(delays.own()) } else { delays.of(self.env.now, &voter.node) }
        };
        let members = self.members();
        let present = members.voters.iter().filter(|voter| self.is_present(voter.id));
        // No worker waits for the catalog, and a new leader of it has to hear from every node again.
        let margin = if self.shard() == ShardId::CATALOG {
            self.env.limits.disk_patience
        } else {
            self.env.limits.slow_margin
        };
        Voters::new(margin, members.majority(), present.filter_map(|it| Some((it.id, health(it)?))).collect())
    }

    /// See [`embedps_protocol::peer::Prospects::hears`].
    pub(crate) fn heard_voters(&self) -> u8 {
        let span = self.env.down_after(self.env.map.as_ref().map_or(0, |map| map.nodes.len()));
        let is_heard = |id| {
            id == self.meta.id || self.peers.get(id).is_some_and(|peer| peer.heard_within(span, self.env.now))
        };
        let voters = self.members().voters.iter().zip(0..u8::BITS);
        voters.filter(|(voter, _)| is_heard(voter.id)).map(|(_, bit)| 1 << bit).sum()
    }

    /// See [`embedps_protocol::peer::Prospects::unreached`]. Each voter counts for itself, so all compare the same numbers.
    pub(crate) fn unreached_voters(&self, links: &Links) -> u8 {
        let ticks = self
            .env
            .limits
            .reconnect_time
            .max(self.env.election_timeout())
            .div_duration_f64(self.env.limits.tick) as u64;
        let is_late =
            |echoed: &Option<u64>| echoed.is_none_or(|round| links.rounds.ticks_since(round) > ticks);
        let others = self.members().voters.iter().filter(|voter| voter.id != self.meta.id);
        let echoes = others.map(|voter| self.peers.get(voter.id)?.echoed_round);
        echoes.chain(self.missing_voters().map(|node| links.echoed_by(node))).filter(is_late).count() as u8
    }

    /// While the group has too few voters, the other nodes that should get one. Only a leader that reaches them can add them.
    pub(crate) fn missing_voters(&self) -> impl Iterator<Item = &Address> {
        let (target, voters) = (self.target(), &self.members().voters);
        target.iter().filter(move |node| {
            voters.len() < target.len()
                && **node != self.env.address
                && voters.iter().all(|voter| voter.node != **node)
        })
    }

    pub(crate) fn hears(&self, id: ReplicaId) -> bool {
        self.peers
            .get(id)
            .is_some_and(|peer| !peer.absent && peer.heard_within(self.env.election_timeout(), self.env.now))
    }

    pub(crate) fn hears_majority(&self) -> bool {
        self.meta.members.is_majority(|id| id == self.meta.id || self.hears(id))
    }

    /// The nodes of those `voters` that are silent or lost.
    pub(crate) fn missing(&self, voters: &[Member]) -> Vec<Address> {
        let is_there = |id| {
            let peer = self.peers.get(id);
            id == self.meta.id
                || peer.is_some_and(|peer| {
                    !peer.absent && peer.heard_within(self.env.election_timeout() * 2, self.env.now)
                })
        };
        voters.iter().filter(|voter| !is_there(voter.id)).map(|voter| voter.node.clone()).collect()
    }

    /// Whether a majority of the voters know who the members are. Until then a removed replica must not hear of
    /// it and delete itself: if this one were lost, the others would go by the old members and need its vote.
    pub(crate) fn are_members_settled(&self) -> bool {
        let members = &self.meta.members;
        let knows = |id| {
            id == self.meta.id
                || self.peers.get(id).is_some_and(|peer| peer.knows.max(peer.progress) >= members.index)
        };
        self.is_meta_synced() && members.is_majority(knows)
    }

    /// How many have synced the entry at `index`, and know it to be committed.
    pub(crate) fn voters_that_know(&self, index: u64) -> usize {
        let knows = |id| {
            if id == self.meta.id { self.known_commit() } else { self.peers.get(id).map_or(0, |p| p.knows) }
        };
        self.members().voters.iter().filter(|voter| knows(voter.id) >= index).count()
    }

    /// Whether the group has yet to regrow before it can save anything. Three voters of five need all three.
    pub(crate) fn has_too_few_replicas(&self) -> bool {
        let members = self.members();
        let counts = |id| id == self.meta.id || self.prospects_of(id).can_write;
        members.majority() < self.env.majority()
            && members.voters.iter().filter(|voter| counts(voter.id)).count() < self.env.majority()
    }

    /// Whether the effects of the applied entry at `index` may be shown.
    ///
    /// Nothing is shown to a client that the loss of a minority of the replicas could take back.
    ///
    /// Whatever is committed is on a majority of the voters, and that is enough, but for three voters of five after `recover`.
    /// Two of those commit and apply an entry, and they must, or the changes of members behind it would never let the group regrow.
    /// So there an answer waits until all three have the last change that it may reflect. The promotion of a fourth voter takes
    /// three as well, and so settles all before it. Fewer than three voters let no change in.
    /// But their history may have begun with pushes that no majority held, and then they show nothing until they are one.
    pub(crate) fn may_show(&self, index: u64) -> bool {
        if self.members().voters.len() < self.env.majority() {
            return !self.members().history.began_in_doubt();
        }
        !self.is_bare_majority() || self.voters_that_know(index) >= self.env.majority()
    }
}
