//! How a shard, the *parent*, hands the upper end of its range to a new group, its *child*.
//!
//! The parent's log alone decides: it either [cedes](SplitStep::Cede) the range or [renounces](SplitStep::Renounce) the child.
//! The child and the catalog only follow. Any step may be logged late or twice, and [`Tenancy::take`] then ignores it.

use std::collections::BTreeSet;

use embedps_table::TableChanges;
use serde::{Deserialize, Serialize};

use crate::{Claim, ClusterMap, HashRange, Placement, Position, Ranges, ShardId, Tenure};

/// What a shard's own log says that it owns. The map's [`Tenure`] follows it, a moment later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Tenancy {
    Owns {
        range: HashRange,
        /// The last child to which it has ceded, and the seal.
        ceded: Option<(ShardId, Position)>,
        /// It cedes to no child with a lower number any more.
        next_child: ShardId,
    },
    /// A child that owns nothing yet.
    Filling {
        parent_range: HashRange,
        range: HashRange,
        /// Of the bequest that it expects.
        next: Serial,
        /// Whether a pass over all rows has ended. It then lacks only recent pushes.
        is_whole: bool,
        /// While it holds just what the parent had after this entry, the *seal*.
        ready: Option<Position>,
    },
    /// A child that never will.
    Cancelled,
}

/// Orders the bequests. Each *run* of them brings everything anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// The term of the parent's leader, and a number that grows within it.
    pub run: (u64, u64),
    /// Counts from 0 in each run.
    pub number: u64,
}

/// What a parent gives its child.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Bequest {
    /// The first of a run defines all tables, and drops any others.
    Tables(Option<Claim>, TableChanges),
    /// The payload is for [`embedps_table::Rows`], and adds at most so much to them.
    Rows { growth_bytes: u64 },
    /// The payload is the sessions, the writers and the age. It ends the pass over the rows, and at a seal it makes the
    /// child ready. Its answer has a tenancy only if every voter has it.
    State { seal: Option<Position> },
}

/// An entry of a parent's log or of a child's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SplitStep {
    /// Gives the range away, if this is the very next entry after the seal for which the child is ready.
    Cede {
        child: ShardId,
        range: HashRange,
        seal: Position,
    },
    /// Rules that out, unless it has happened.
    Renounce {
        child: ShardId,
    },
    Inherit(Serial, Bequest),
    /// A majority of the parent know that it has ceded at this seal.
    Open {
        seal: Position,
    },
    /// Rules that out, unless it has happened. It is for `recover`, where the parent's log is lost.
    Cancel,
}

impl SplitStep {
    /// Whether it brings a [`Bequest::State`].
    pub fn is_state(&self) -> bool {
        matches!(self, Self::Inherit(_, Bequest::State { .. }))
    }

    /// Whether the parent's pushes wait for it.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Inherit(_, Bequest::State { seal: Some(_) }) | Self::Cede { .. } | Self::Open { .. }
        )
    }
}

impl Serial {
    /// The one that follows it.
    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }
}

impl Tenancy {
    /// Of a shard that has had no child.
    pub fn of(range: HashRange) -> Self {
        Self::Owns { range, ceded: None, next_child: ShardId(0) }
    }

    /// What it owns.
    pub fn range(self) -> Option<HashRange> {
        if let Self::Owns { range, .. } = self { Some(range) } else { None }
    }

    /// Whether it has ever had all rows of the range. A cancelled child can come to own one only if it was ready.
    pub fn has_rows_of(self, wanted: HashRange) -> bool {
        match self {
            Self::Filling { is_whole: false, .. } => false,
            Self::Owns { range, .. } | Self::Filling { range, .. } => range.covers(wanted),
            Self::Cancelled => true,
        }
    }

    /// The seal, if this is the last child to which it has ceded.
    pub fn ceded_to(self, child: ShardId) -> Option<Position> {
        let Self::Owns { ceded: Some((heir, seal)), .. } = self else { return None };
        (heir == child).then_some(seal)
    }

    /// Whether it still owns the range that was meant for this child, and never will cede to that.
    pub fn has_renounced(self, child: ShardId, meant: HashRange) -> bool {
        matches!(self, Self::Owns { range, next_child, .. } if child < next_child && range.contains(meant.last))
    }

    /// What the entry makes of it, or `None` if it is ignored. `previous` is the entry before.
    pub fn take(self, step: &SplitStep, previous: Position) -> Option<Self> {
        let after = |child: ShardId| ShardId(child.0.saturating_add(1));
        match (self, step) {
            (Self::Owns { range: own, next_child, .. }, &SplitStep::Cede { child, range, seal })
                if child >= next_child && seal == previous =>
            {
                Some(Self::Owns {
                    range: own.without(range)?,
                    ceded: Some((child, seal)),
                    next_child: after(child),
                })
            }
            (Self::Owns { range, ceded, next_child }, &SplitStep::Renounce { child })
                if child >= next_child =>
            {
                Some(Self::Owns { range, ceded, next_child: after(child) })
            }
            (
                Self::Filling { parent_range, range, next, is_whole, .. },
                SplitStep::Inherit(serial, bequest),
            ) if *serial == next || (serial.number == 0 && serial.run > next.run) => {
                let ready = if let Bequest::State { seal } = bequest { *seal } else { None };
                let is_whole = is_whole || step.is_state();
                // The child's own sessions must come after those that it inherits.
                let is_later = ready.is_none_or(|seal| seal.index <= previous.index);
                is_later.then_some(Self::Filling {
                    parent_range,
                    range,
                    next: serial.next(),
                    is_whole,
                    ready,
                })
            }
            (Self::Filling { range, ready, .. }, SplitStep::Open { seal }) if ready == Some(*seal) => {
                Some(Self::of(range))
            }
            (Self::Filling { .. }, SplitStep::Cancel) => Some(Self::Cancelled),
            _ => None,
        }
    }
}

/// What the catalog is working towards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splitting {
    /// How many shards should own a range. It is 0 once they do, or the operator has cancelled.
    pub wanted_shards: u32,
    /// The pending children that their parents should renounce.
    pub called_off: BTreeSet<ShardId>,
}

/// An edit of the map. One that does not fit is ignored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SplitChange {
    /// Sets [`Splitting::wanted_shards`]. If the pending children would make more than that, they are called off.
    Want(u32),
    /// `child` must be the next number, and the parent must have no other pending.
    Reserve {
        parent: ShardId,
        child: ShardId,
        range: HashRange,
        placement: Box<Placement>,
    },
    CallOff(ShardId),
    /// The child is open.
    Record {
        parent: ShardId,
        child: ShardId,
    },
    /// Its parent has renounced it. Nodes delete its replicas.
    Abandon(ShardId),
}

impl SplitChange {
    /// Those whose tenures or places it may change.
    pub fn shards(&self) -> Vec<ShardId> {
        match *self {
            Self::Want(_) | Self::CallOff(_) => Vec::new(),
            Self::Reserve { parent, child, .. } | Self::Record { parent, child } => vec![parent, child],
            Self::Abandon(child) => vec![child],
        }
    }
}

impl ClusterMap {
    /// What a shard owns before its log says otherwise: the range that `embedps init` gave it.
    pub fn first_range(&self, shard: ShardId) -> Option<HashRange> {
        (shard.0 < self.settings.shards)
            .then(|| HashRange::even(shard.0 as usize, self.settings.shards as usize))
    }

    pub(crate) fn edit_split(&mut self, change: &SplitChange) {
        match *change {
            SplitChange::Want(shards) => {
                self.splitting.wanted_shards = shards;
                if self.shard_ids().count() + self.ranges.pending().count() > shards as usize {
                    self.splitting.called_off.extend(self.routing.ranges.pending().map(|(child, ..)| child));
                }
            }
            SplitChange::Reserve { parent, child, range, ref placement } => {
                let tenures = [self.ranges.tenures(), &[Tenure::Pending { parent, range }]].concat();
                let is_next = child.0 as usize == self.shards.len() && self.ranges.child_of(parent).is_none();
                if let (true, Ok(ranges)) = (is_next, Ranges::new(tenures)) {
                    self.ranges = ranges;
                    self.shards.push(Placement::clone(placement));
                }
            }
            SplitChange::CallOff(child) => _ = self.splitting.called_off.insert(child),
            SplitChange::Record { parent, child } => {
                if self.ranges.parent_of(child).is_some_and(|(its, _)| its == parent)
                    && let Some(ranges) = self.ranges.with_opened(child)
                {
                    self.ranges = ranges;
                }
            }
            SplitChange::Abandon(child) => {
                if let Some(ranges) = self.ranges.with_abandoned(child) {
                    let Placement { members, target } = &mut self.shards[child.0 as usize];
                    (members.voters, members.learners, *target) = Default::default();
                    self.ranges = ranges;
                }
            }
        }
        self.splitting.called_off.retain(|child| self.routing.ranges.parent_of(*child).is_some());
        if self.shard_ids().count() >= self.splitting.wanted_shards as usize {
            self.splitting.wanted_shards = 0;
        }
    }
}
