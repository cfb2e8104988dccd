//! Which IDs a replica answers for. That is for its own log to say, and never for the map.

use embedps_protocol::{Decline, Epoch, HashRange, Ownership, Tenancy};

use super::View;
use crate::asker::Asker;

impl View<'_> {
    /// As of the applied entry.
    pub(crate) fn tenancy(&self) -> Option<Tenancy> {
        self.machine.tenancy(self.env)
    }

    /// The range that the shard owns.
    pub(crate) fn range(&self) -> Option<HashRange> {
        self.tenancy()?.range()
    }

    /// Whether a majority know of it. No replica can get a read lease without it then, and others may act on it.
    pub(crate) fn is_tenancy_known(&self) -> bool {
        self.voters_that_know(self.machine.tenancy_index())
            >= self.members().majority().max(self.env.majority())
    }

    /// In a leader in office: whether the map has an outcome of a split that its log lacks or contradicts. The map only follows
    /// the logs, so either a majority has gone back, or this leader is deposed.
    pub(crate) fn has_lost_step_of_split(&self) -> bool {
        let Some(ranges) = self.env.map.as_ref().map(|map| &map.ranges) else { return false };
        match self.tenancy().zip(ranges.of(self.shard())) {
            Some((Tenancy::Owns { range, ceded, .. }, listed)) => {
                listed.last < range.last
                    || ceded.is_some_and(|(heir, _)| ranges.is_abandoned(heir) && listed != range)
            }
            other => other.is_some(),
        }
    }

    /// Whether it is a child that is about to open, with the range of this request.
    pub(crate) fn is_ready_for(&self, asker: Asker) -> bool {
        matches!(self.tenancy(), Some(Tenancy::Filling { range, ready: Some(_), .. }) if Epoch::of(Some(range)) == asker.epoch)
    }

    /// Declines a request that was made for another range. It could name rows that are not here, or miss some that are.
    pub(crate) fn check_epoch(&self, asker: Asker) -> Result<(), Decline> {
        let (tenancy, epoch) = (self.tenancy(), Epoch::of(self.range()));
        match tenancy {
            Some(Tenancy::Filling { .. } | Tenancy::Cancelled) => Err(Decline::Behind),
            _ if asker.epoch == epoch => Ok(()),
            Some(Tenancy::Owns { ceded: Some(_), .. }) if !self.is_tenancy_known() => Err(Decline::Behind),
            Some(Tenancy::Owns { ceded: Some((child, _)), .. }) => {
                Err(Decline::WrongEpoch(Ownership { epoch, heir: Some(child) }))
            }
            _ => Err(Decline::WrongEpoch(Ownership { epoch, heir: None })),
        }
    }

    /// In a child's leader: whether every voter has the entry, so that `recover` could start from any of them. Each
    /// must also have a checkpoint of the whole pass, since the parent's next one will lack these rows.
    pub(crate) fn do_all_voters_hold(&self, index: u64, owes_checkpoint: bool) -> bool {
        let has_checkpoint = |id| {
            self.peers
                .get(id)
                .is_some_and(|it| it.room.index >= self.machine.tenancy_index() && !it.owes_checkpoint)
        };
        let holds = |id| self.engine.matched(id) >= index && has_checkpoint(id);
        !owes_checkpoint && self.other_voters().all(|voter| holds(voter.id))
    }
}
