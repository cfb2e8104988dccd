//! Which entry others must hold before a log or a checkpoint may go.
//!
//! Within one history that is the last update that is known to be committed, since every deposed leader has later ones that nobody
//! was told of. A replica [saves its commit index](crate::storage::Storage::lags_behind_commit) in a lull, so its files know what it
//! knew. `recover` may have started from a log that lacks acknowledged pushes. So a later history must hold the very last.

use embedps_protocol::{
    Address, ClusterMap, Command, Durability, Entry, HashRange, History, Membership, Position, ReplicaId,
    ShardId, SplitStep, Tenancy,
};

use super::question::Question;
use crate::disk::{CheckpointHead, Meta, Origin, Trace};
use crate::machine::State;
use crate::trust::last_saved_update;
use crate::view::View;

/// The default stands for files that cannot be read, of which nothing can be proven.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Contents(Option<Known>);

/// Each position is the default if there is no update.
#[derive(Clone, Debug, PartialEq)]
struct Known {
    replica: ReplicaId,
    members: Membership,
    /// The last update that may have been acknowledged while its history went on, or a later entry.
    saved: Position,
    /// The last update of all, or a later entry.
    last: Position,
    /// An entry that was surely committed. Members that lack it halt.
    claim: Option<Position>,
    /// The range that it was being filled with, as a child that has not opened.
    filling: Option<HashRange>,
    /// Whether it is a log whose tenancy is not known, and whose entries neither open a child nor push anything.
    has_only_bequests: bool,
}

impl Contents {
    /// Its pieces were cut after its head, and any entry up to its end may have been a push.
    pub(crate) fn of_checkpoint(head: &CheckpointHead) -> Self {
        Self(State::decode(&head.state).zip(head.end).map(|(state, end)| {
            let reign = state.updated_reign.filter(|it| !state.lineage.has_forgotten(*it));
            let last = match state.last_update_index() {
                _ if end.index > head.position.index => end,
                0 => Position::default(),
                index => state.lineage.at(index).unwrap_or(head.position),
            };
            let filling = filling(state.tenancy(ShardId::CATALOG, None), []);
            let claim = reign.filter(|_| state.updates > 0);
            Known {
                replica: head.replica,
                members: state.members,
                saved: last,
                last,
                claim,
                filling,
                has_only_bequests: false,
            }
        }))
    }

    /// `outlines` are its entries, and `tenancy` is as of any time before their end.
    pub(crate) fn of_record(meta: &Meta, outlines: &[Entry], tenancy: Option<Tenancy>) -> Self {
        let update = outlines.iter().rfind(|it| it.command.is_update()).map(|it| it.position);
        let last = match meta.origin {
            Origin::Copy(_) | Origin::Draft(_) => Position::default(),
            Origin::Checkpoint(origin) | Origin::Retiring(origin) => update.unwrap_or(origin),
        };
        let claim = meta.proof_of_pushes(outlines);
        // Where the reign's first entries are cut off, only the checkpoint may show that one of them was committed.
        let is_in_reign = |it: &Position| last.covers(*it) && it.index <= meta.commit;
        let cut_off =
            if let Origin::Checkpoint(it) = meta.origin { Some(it).filter(is_in_reign) } else { None };
        let saved = match update.and(claim.or(cut_off)) {
            Some(start) if last.index > meta.commit => {
                Position { index: start.index.max(meta.commit), ..last }
            }
            _ => last,
        };
        let filling = filling(tenancy, outlines);
        let is_own = |it: &Entry| opens(it) || matches!(it.command, Command::Push(_) | Command::Write(..));
        let has_only_bequests = tenancy.is_none() && !outlines.iter().any(is_own);
        Self(Some(Known {
            replica: meta.id,
            members: meta.members.clone(),
            saved,
            last,
            claim,
            filling,
            has_only_bequests,
        }))
    }

    /// Of a whole replica's log, and all that it goes on from. It `is_ready` once it has replayed that log.
    pub(crate) fn of_replica(view: &View, is_ready: bool) -> Self {
        let saved = last_saved_update(view, is_ready);
        let last = view.log().update_after(view.meta.commit).unwrap_or(saved);
        let unapplied = view.log().cached_after(view.machine.applied());
        let filling = filling(view.machine.tenancy(view.env), unapplied).filter(|_| is_ready);
        let (replica, members) = (view.meta.id, view.meta.members.clone());
        Self(Some(Known { replica, members, saved, last, claim: None, filling, has_only_bequests: false }))
    }

    pub(crate) fn of_trace(replica: ReplicaId, Trace { members, proof, .. }: Trace) -> Self {
        Self(Some(Known {
            replica,
            members,
            saved: proof,
            last: proof,
            claim: Some(proof),
            filling: None,
            has_only_bequests: false,
        }))
    }

    /// Its last update that may have been acknowledged, or a later entry.
    pub(super) fn last_saved(&self) -> Option<Position> {
        self.0.as_ref().map(|it| it.saved)
    }

    pub(crate) fn has_only_bequests(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.has_only_bequests)
    }

    pub(crate) fn is_known(&self) -> bool {
        self.0.is_some()
    }

    /// Whether their replica may still be one of the group, which then counts on all that it has confirmed.
    /// The group counts on no copy of another node's files.
    pub(crate) fn may_be_of(&self, members: &Membership, node: &Address) -> bool {
        self.0.as_ref().is_some_and(|it| {
            members.members().any(|member| member.id == it.replica && member.node == *node)
                || it.members.is_newer_than(members)
        })
    }

    pub(crate) fn is_held_by(&self, successor: &View) -> bool {
        let needed = self.0.as_ref().map(|it| it.needed_in(successor.history()));
        needed.is_some_and(|it| it.index == 0 || successor.has_entry(it))
    }

    /// What to ask, and whom. `None` if no answer could prove anything.
    pub(super) fn question(&self, map: &ClusterMap, shard: ShardId) -> Option<Question> {
        let known = self.0.as_ref()?;
        if map.ranges.is_abandoned(shard) {
            return known.question_to_parent(map);
        }
        let members = &map.placement(shard)?.members;
        // In memory mode no push is promised to last, and the catalog is held to its maps.
        let may_halt = map.settings.durability == Durability::Disk
            && shard != ShardId::CATALOG
            && !members.contains(known.replica)
            && members.may_lack_pushes_of(&known.members);
        Some(Question {
            shard,
            entry: known.needed_in(&members.history),
            claim: known.claim.filter(|_| may_halt),
        })
    }
}

impl Known {
    fn needed_in(&self, history: &History) -> Position {
        if history.id == self.members.history.id { self.saved } else { self.last }
    }

    /// An abandoned child has no members. Until it opens, it has only rows that its parent has too, unless `recover` has taken that back.
    fn question_to_parent(&self, map: &ClusterMap) -> Option<Question> {
        let owner = match self.filling {
            _ if self.last.index == 0 => return Some(Question::of_life(ShardId::CATALOG)),
            range => map.ranges.shard_at(range?.first),
        };
        let was_recovered = History::has_begun_between(self.last.index, map.placement(owner)?.members.index);
        (!was_recovered).then_some(Question::of_life(owner))
    }
}

fn opens(entry: &Entry) -> bool {
    matches!(&entry.command, Command::Split(step) if matches!(**step, SplitStep::Open { .. }))
}

fn filling<'a>(tenancy: Option<Tenancy>, later: impl IntoIterator<Item = &'a Entry>) -> Option<HashRange> {
    let Some(Tenancy::Filling { range, .. }) = tenancy else { return None };
    (!later.into_iter().any(opens)).then_some(range)
}

#[cfg(test)]
mod tests {
    use embedps_protocol::SessionId;

    use super::*;
    use crate::testing::{Scene, position, tag};

    #[test]
    fn a_deposed_leaders_last_push_needs_no_proof_even_if_its_log_is_trimmed_to_the_commit() {
        let meta = Meta { commit: 15, origin: Origin::Checkpoint(position(15)), ..Scene::new().meta };
        let push = tag(SessionId { index: 2, key: 1 }, 0);
        let outlines =
            [(16, Command::Record(Vec::new())), (17, Command::Push(push))].map(|(index, command)| Entry {
                position: position(index),
                command,
                payload: Default::default(),
            });
        let known = Contents::of_record(&meta, &outlines, None).0.unwrap();
        assert_eq!((known.saved, known.last), (position(15), position(17)));
    }
}
