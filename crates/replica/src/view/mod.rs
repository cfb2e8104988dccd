//! What a replica knows of its own log and of the others in its group, for the parts that decide by it.
//!
//! A [`View`] only borrows, and nothing can be changed through it. It has the facts that several parts ask about, so that each
//! is worked out in one place: those of the log here, of [`claims`], and of the [`others`].

mod bids;
mod claims;
mod others;
mod peers;
mod stragglers;
mod tenancy;
#[cfg(test)]
mod tests;

use std::time::Duration;

use embedps_protocol::{Address, LeaderHint, Membership, Position, ReplicaId, ShardId, Verdict};

pub(crate) use self::peers::{Peer, Peers, Presence};
use crate::consensus::{Engine, Log, Role, is_sound};
use crate::context::{Disk, Env};
use crate::disk::Meta;
use crate::machine::Machine;
use crate::storage::Journal;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) env: &'a Env,
    pub(crate) disk: &'a Disk,
    /// Whether the replica keeps its log on that disk.
    pub(crate) is_durable: bool,
    pub(crate) journal: &'a Journal,
    pub(crate) meta: &'a Meta,
    pub(crate) engine: &'a Engine,
    pub(crate) machine: &'a Machine,
    pub(crate) peers: &'a Peers,
}

impl<'a> View<'a> {
    pub(crate) fn shard(&self) -> ShardId {
        self.machine.shard()
    }

    pub(crate) fn log(&self) -> &'a Log {
        self.engine.log()
    }

    /// What rows are sent with: that of the node's map, or of the later one from which the leader had the applied tables.
    /// So a reader who goes by a table's name can tell whether the shard knows of a later change.
    pub(crate) fn map_version_of_rows(&self) -> u64 {
        let (Some(map), state) = (&self.env.map, self.machine.state()) else { return 0 };
        let is_later =
            |claim: &_| state.tables.version > map.tables.version && map.judge(claim) == Verdict::Ahead;
        state.tables_claim.filter(is_later).map_or(map.version, |claim| claim.position.index)
    }

    /// Whether the node's map lists it among later tables than the applied ones. `embedps recover` can bring back a table
    /// that is older than those.
    pub(crate) fn awaits_table(&self, table: embedps_table::TableId) -> bool {
        let applied = self.machine.state().tables.version;
        self.env
            .map
            .as_ref()
            .is_some_and(|map| map.tables.version > applied && map.tables.get(table).is_some())
    }

    /// As of the applied entry. Those in `meta` may be newer.
    pub(crate) fn members(&self) -> &'a Membership {
        self.machine.members()
    }

    pub(crate) fn leads(&self) -> bool {
        self.engine.role() == Some(Role::Leader)
    }

    pub(crate) fn is_log_full(&self) -> bool {
        self.is_durable && self.disk.log_full
    }

    pub(crate) fn has_disk_trouble(&self) -> bool {
        self.is_durable && self.disk.has_trouble(self.env)
    }

    pub(crate) fn can_write(&self) -> bool {
        self.is_able() && !self.is_backlogged()
    }

    /// Whether the group has three voters of five. See `trust/regrowth.rs`.
    pub(crate) fn is_bare_majority(&self) -> bool {
        self.env.settings().is_some_and(|settings| settings.is_bare_majority(self.members().voters.len()))
    }

    /// Of the newest entry that it knows to be committed.
    pub(crate) fn committed_position(&self) -> Position {
        self.log().position(self.meta.commit).unwrap_or_default()
    }

    /// The commit index as far as a restart cannot take the entries away.
    pub(crate) fn known_commit(&self) -> u64 {
        self.meta.commit.min(self.log().synced)
    }

    pub(crate) fn is_meta_synced(&self) -> bool {
        self.disk.is_synced(self.journal.last_meta_write())
    }

    pub(crate) fn sync_time(&self) -> Duration {
        if self.is_durable { self.disk.sync_time() } else { Duration::ZERO }
    }

    /// Whether nothing about the node speaks against leading from it.
    pub(crate) fn is_able(&self) -> bool {
        !(self.env.stopping || self.has_disk_trouble())
    }

    /// Whether more entries would take this follower past its bounds. The leader sends them again.
    pub(crate) fn is_backlogged(&self) -> bool {
        let waiting_bytes = self.log().cached_bytes_after(self.machine.applied().min(self.log().synced));
        let stalled =
            self.machine.applied() < self.meta.commit || self.log().synced < self.log().last().index;
        (stalled && waiting_bytes > self.env.backlog_bytes())
            || self.machine.lacks_room(self.env)
            || (self.journal.is_open()
                && (self.disk.log_full || self.disk.log_offset() >= self.disk.log_overrun_at))
    }

    /// Whether many committed entries wait for the rows. A follower then holds back its confirmations,
    /// which slows its leader down before anything has to be dropped and sent again.
    pub(crate) fn has_backlog(&self) -> bool {
        let committed_bytes = self.log().cached_bytes_between(self.machine.applied(), self.meta.commit);
        self.engine.is_in_group() && committed_bytes > self.env.replication_bytes() / 2
    }

    pub(crate) fn leader_hint(&self) -> Option<LeaderHint> {
        let term = self.engine.term()?;
        let node =
            if self.leads() { &self.env.address } else { &self.peers.get(self.engine.leader()?)?.node };
        Some(LeaderHint { term, node: node.clone() })
    }

    pub(crate) fn leader_node(&self) -> Option<&'a Address> {
        Some(&self.peers.get(self.engine.followed()?)?.node)
    }

    /// Raft goes by the applied members, which may be older than the newest.
    pub(crate) fn is_member(&self, id: ReplicaId) -> bool {
        id == self.meta.id || self.meta.members.contains(id) || self.members().contains(id)
    }

    /// The members that the next change in the log makes, if it takes a voter away and leaves the majority as large as it is.
    ///
    /// Those who stay may have committed that, and begun new lives of which the removed voter has never heard. Its vote could
    /// then elect a stale mark (`trust/lives.rs`). So it counts no more, and does not stand.
    pub(crate) fn pending_removal(&self) -> Option<&'a Membership> {
        let members = self.members();
        let next = self.log().memberships.front().filter(|next| is_sound(next));
        next.filter(|next| next.voters.len() < members.voters.len() && next.majority() == members.majority())
    }

    /// The members that the next change in the log makes, if it ends a bare majority. See `trust/regrowth.rs`.
    pub(crate) fn fourth_promotion(&self) -> Option<&'a Membership> {
        let voters = self.members().voters.len();
        let next = self.log().memberships.front().filter(|next| next.voters.len() > voters && is_sound(next));
        next.filter(|_| self.is_bare_majority())
    }

    /// Whether this replica may be the fourth voter by another's log, and does not know that to be committed.
    pub(crate) fn may_be_fourth(&self) -> bool {
        self.is_bare_majority()
            && !self.members().is_voter(self.meta.id)
            && self.log().memberships.front().is_none_or(|next| next.index > self.meta.commit)
    }

    /// With such a change in the log, a majority of the present voters may be unable to elect. They must not serve pulls either,
    /// or `recover` would take the group for alive.
    pub(crate) fn awaits_next_majority(&self) -> bool {
        self.fourth_promotion().or(self.pending_removal()).is_some() && self.leader_hint().is_none()
    }
}
