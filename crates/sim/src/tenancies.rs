//! Follows what each shard's log says that it owns, and judges every handover.
//!
//! No hash may have two owners. A parent may cede only to a child that is ready at that very seal, so none is left without one
//! either. And the child must open with just what the parent had of its range: weights, optimizer state, ages, heats and counts.

use std::collections::BTreeMap;

use embedps_protocol::{HashRange, Member, Phase, Position, ReplicaId, ShardId, Tenancy};
use embedps_replica::disk::Ticket;
use embedps_replica::{Node, RowJob, RowResult, RowWorker};
use embedps_table::{Cursor, Digest, Portion, Rows};

use crate::Moment;

#[derive(Default)]
pub(crate) struct Tenancies {
    /// The newest that a leader has applied, and at which index.
    newest: BTreeMap<ShardId, (u64, Tenancy)>,
    /// The same, of those that `recover` is about to restart. A parent may still cede to one.
    restarting: BTreeMap<ShardId, (u64, Tenancy)>,
    /// Of each child that has been ceded to.
    parents: BTreeMap<ShardId, ShardId>,
    /// The index in its parent's log up to which each has inherited.
    seals: BTreeMap<ShardId, u64>,
    /// Of the rows that each was given, with their shard's age.
    bequests: BTreeMap<ShardId, (Digest, u32)>,
    /// Of each child that is ready: its voters, and an index before the entry that made it so.
    readiness: BTreeMap<ShardId, (Vec<Member>, u64)>,
    furthest: BTreeMap<(ShardId, ReplicaId), Furthest>,
}

/// What a replica has ever reached.
#[derive(Default)]
struct Furthest {
    logged: u64,
    known_committed: u64,
    has_whole_checkpoint: bool,
}

impl Tenancies {
    /// How many splits have been decided.
    pub(crate) fn cessions(&self) -> usize {
        self.parents.len()
    }

    /// The shard, its parent, and so on.
    pub(crate) fn ancestry(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(shard), |child| {
            self.parents.get(child).copied().filter(|parent| parent < child)
        })
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.newest.keys().copied()
    }

    /// As [`Self::ancestry`], each with the last index of its log whose effect the shard has.
    pub(crate) fn inherited_logs(&self, shard: ShardId) -> impl Iterator<Item = (ShardId, u64)> {
        let seals = self.ancestry(shard).map_while(|heir| self.seals.get(&heir).copied());
        self.ancestry(shard).zip([u64::MAX].into_iter().chain(seals))
    }

    /// `recover` may give it another range.
    pub(crate) fn forget(&mut self, shard: ShardId) {
        self.newest.remove(&shard);
    }

    pub(crate) fn expect_restart(&mut self, shard: ShardId) {
        self.restarting.extend(self.newest.remove_entry(&shard));
    }

    pub(crate) fn saw_restart(&mut self, shard: ShardId) {
        self.restarting.remove(&shard);
    }

    pub(crate) fn forget_all(&mut self) {
        (self.newest, self.restarting, self.bequests) = Default::default();
    }

    /// Returns the steps that the node's leaders have just taken, each with its shard. They are judged only if `is_strict`.
    pub(crate) fn saw(&mut self, node: &Node, is_strict: bool) -> Vec<(Moment, ShardId)> {
        let replicas = node.replica_reports();
        for replica in &replicas {
            let ever = self.furthest.entry((replica.shard, replica.id)).or_default();
            ever.logged = ever.logged.max(replica.last.index);
            ever.known_committed = ever.known_committed.max(replica.applied + replica.gauges.lag_entries);
            if !ever.has_whole_checkpoint
                && !matches!(replica.tenancy, Some(Tenancy::Owns { .. }))
                && replica.shard != ShardId::CATALOG
            {
                let mut saved = node.relics().filter(|it| it.shard == replica.shard).map(|it| it.tenancy);
                ever.has_whole_checkpoint =
                    saved.any(|it| matches!(it, Some(Tenancy::Filling { is_whole: true, .. })));
            }
            // Followers can apply a cession that their leader never does.
            if let Some(Tenancy::Owns { ceded: Some((child, seal)), .. }) = replica.tenancy {
                self.seals.insert(child, seal.index);
                self.parents.insert(child, replica.shard);
            }
        }
        let mut steps = Vec::new();
        for leader in replicas.iter().filter(|it| it.phase == Phase::Leading) {
            let (shard, old) = (leader.shard, self.newest.get(&leader.shard).copied());
            let Some(new) = leader.tenancy.filter(|_| old.is_none_or(|(index, _)| index < leader.applied))
            else {
                continue;
            };
            self.newest.insert(shard, (leader.applied, new));
            self.readiness
                .entry(shard)
                .and_modify(|(voters, _)| voters.retain(|it| leader.members.is_voter(it.id)));
            let (before, old) = (old.map_or(0, |(index, _)| index), old.map(|(_, old)| old));
            let moment = match new {
                _ if old == Some(new) => continue,
                Tenancy::Filling { ready: Some(_), .. } => {
                    self.readiness.insert(shard, (leader.members.voters.clone(), before));
                    Moment::Sealed
                }
                Tenancy::Filling { .. } => Moment::Filling,
                Tenancy::Cancelled => continue,
                Tenancy::Owns { range, .. } => {
                    if is_strict {
                        self.require_sole_owner(shard, range);
                    }
                    match old.map(Tenancy::range) {
                        Some(None) => Moment::Opened,
                        Some(Some(wider)) if wider != range => Moment::Ceded,
                        _ => continue,
                    }
                }
            };
            steps.push((moment, shard));
        }
        for (_, parent) in steps.iter().filter(|(moment, _)| *moment == Moment::Ceded && is_strict) {
            self.require_heir(*parent, self.newest[parent].1);
        }
        steps
    }

    /// A parent tells its child to open. Until a `majority` know that it has ceded, one could get a lease for the old range.
    pub(crate) fn saw_opening(&self, child: ShardId, seal: Position, majority: usize) {
        let Some(parent) = self.parents.get(&child) else { return };
        let knowing = self
            .furthest
            .iter()
            .filter(|((shard, _), it)| shard == parent && it.known_committed > seal.index);
        assert!(knowing.count() >= majority, "a child is opened before a majority know: shard {child}");
    }

    fn require_sole_owner(&self, shard: ShardId, range: HashRange) {
        let mut others = self.newest.iter().filter(|(other, _)| **other != shard);
        let overlaps = |theirs: HashRange| theirs.first <= range.last && range.first <= theirs.last;
        let rival = others.find(|(_, (_, theirs))| theirs.range().is_some_and(overlaps));
        assert!(rival.is_none(), "a range has two owners: shard {shard} has {range:?}, beside {rival:?}");
    }

    fn require_heir(&self, shard: ShardId, tenancy: Tenancy) {
        let Tenancy::Owns { range: kept, ceded: Some((child, seal)), .. } = tenancy else {
            panic!("a range has no owner: shard {shard} has shrunk to {tenancy:?}");
        };
        let heir = self.newest.get(&child).or(self.restarting.get(&child)).map(|(_, it)| *it);
        let is_ready = matches!(heir, Some(Tenancy::Filling { range, ready, .. }) if ready == Some(seal) && range.first == kept.last + 1);
        let is_open = heir.and_then(Tenancy::range).is_some_and(|range| range.first == kept.last + 1);
        assert!(
            is_ready || is_open,
            "a range has no owner: shard {shard} is {tenancy:?}, and its child {heir:?}"
        );
        let Some((voters, before)) = self.readiness.get(&child) else { return };
        for voter in voters {
            let holds = self
                .furthest
                .get(&(child, voter.id))
                .is_some_and(|it| it.logged > *before && it.has_whole_checkpoint);
            assert!(holds, "a parent cedes rows that a voter of its child lacks: shard {child}, {voter:?}");
        }
    }

    /// A leader's rows are about to be narrowed, because it cedes to this child.
    pub(crate) fn saw_bequest(&mut self, child: ShardId, (rows, age_s): (&mut RowWorker, u32), seed: u64) {
        if let Some(&(_, Tenancy::Filling { parent_range, range, .. })) = self.newest.get(&child) {
            self.bequests.insert(
                child,
                (narrowed_copy(rows, seed, parent_range.into(), range).digest(Cursor::START), age_s),
            );
        }
    }

    /// The rows of a leader that has just opened. Returns whether it could judge them.
    pub(crate) fn saw_inheritance(&mut self, child: ShardId, (rows, age_s): (&mut RowWorker, u32)) -> bool {
        let Some(due) = self.bequests.remove(&child) else { return false };
        let Some((_, RowResult::Digest(own))) =
            rows.run(RowJob::Digest { ticket: Ticket(0), from: Cursor::START })
        else {
            panic!("the rows give no digest");
        };
        assert!(
            (own, age_s) == due && own.to == Cursor::END,
            "a child's rows are not its parent's: shard {child} has {own:?} at age {age_s}, not {due:?}"
        );
        true
    }
}

/// Of every row in memory, ceded or not. Those outside the range are then its ceded ones.
pub(crate) fn narrowed_copy(rows: &mut RowWorker, seed: u64, whole: Portion, range: HashRange) -> Rows {
    let (mut copy, mut from) = (Rows::hollow(seed).with_portion(whole), Cursor::START);
    while from != Cursor::END {
        let cut = RowJob::Cut { ticket: Ticket(0), from, stamp: 0, max_bytes: 1 << 20 };
        let Some((_, RowResult::Cut(piece))) = rows.run(cut) else { panic!("a cut gives no piece") };
        copy.install(&piece).expect("a piece is sound");
        from = piece.to;
    }
    copy.narrow(1, range.into());
    copy
}
