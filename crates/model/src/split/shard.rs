//! A group's log, and the state machine of a shard.

use super::{Call, Flaw, HIGH, LOW, NAME, PARENT, Split};

#[derive(Clone, Hash)]
pub(super) struct Group<S> {
    /// The state after each committed entry of the present history.
    pub log: Vec<S>,
    /// The last entry that a majority know to be committed. Nobody outside hears of a later one.
    pub known: usize,
    /// A replica that holds a read lease has applied at least this one.
    pub leased: usize,
    /// It has lost its majority, and `log` is what the best survivor has.
    pub is_down: bool,
}

impl<S: Copy + PartialEq> Group<S> {
    pub(super) fn new(state: S) -> Self {
        Self { log: vec![state], known: 0, leased: 0, is_down: false }
    }

    pub(super) fn last(&self) -> S {
        self.log[self.log.len() - 1]
    }

    pub(super) fn append(&mut self, state: S) {
        if state != self.last() {
            self.log.push(state);
        }
    }

    pub(super) fn make_known(&mut self) {
        self.known = self.log.len() - 1;
    }

    /// What it tells others.
    pub(super) fn said(&self) -> Option<S> {
        (!self.is_down).then(|| self.log[self.known])
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub(super) enum Phase {
    Whole,
    Sealed {
        child: u8,
        seal: u8,
    },
    Ceded {
        child: u8,
    },
    Purged {
        child: u8,
    },
    #[default]
    Unborn,
    Filling,
    Ready {
        seal: u8,
    },
    Open,
    Cancelled,
    Deleted,
}

impl Phase {
    /// The child to which a parent has given the high half.
    pub(super) fn heir(self) -> Option<usize> {
        match self {
            Self::Ceded { child } | Self::Purged { child } => Some(child.into()),
            _ => None,
        }
    }
}

/// The range for which a request was made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Epoch {
    Whole,
    Low,
    High { child: u8 },
}

impl Epoch {
    pub(super) fn shard(self) -> usize {
        if let Self::High { child } = self { child.into() } else { PARENT }
    }

    pub(super) fn halves(self) -> &'static [usize] {
        match self {
            Self::Whole => &[LOW, HIGH],
            Self::Low => &[LOW],
            Self::High { .. } => &[HIGH],
        }
    }
}

/// A session, and a sequence number in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Tag {
    pub session: u8,
    pub sequence: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Request {
    pub worker: u8,
    pub call: u8,
    pub epoch: Epoch,
    pub tag: Tag,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub(super) struct Shard {
    pub phase: Phase,
    /// The pushes in each half, as bits.
    pub rows: [u8; 2],
    pub has_repeat: bool,
    /// What it expects next from each worker.
    pub sessions: [Option<Tag>; 2],
    /// Each worker's refused calls, as bits.
    pub refused: [u8; 2],
    pub writer: Writer,
    /// The last child to which it will never cede.
    pub renounced: usize,
    /// The last that was abandoned in the map which came with its order to restart.
    pub abandoned: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub(super) struct Writer {
    holder: u8,
    pub has_batch: bool,
}

impl Shard {
    pub(super) fn parent() -> Self {
        Self { phase: Phase::Whole, sessions: [Some(Tag::default()); 2], ..Self::default() }
    }

    /// The half's pushes, and [`NAME`].
    pub(super) fn holds(&self, half: usize) -> u8 {
        self.rows[half] | (self.writer.holder * NAME)
    }
}

impl Call {
    /// What it adds to a half's rows.
    pub(super) fn bits(self, half: usize) -> u8 {
        match self {
            Self::Push(bit) | Self::Batch(bit) => 1 << bit,
            Self::LowPush(bit) if half == LOW => 1 << bit,
            Self::LowPush(_) | Self::TakeName => 0,
        }
    }
}

impl Split {
    /// Whether it takes requests that change anything. It *declines* the others, which leaves no trace.
    pub(super) fn takes(&self, phase: Phase, epoch: Epoch) -> bool {
        match phase {
            Phase::Whole => epoch == Epoch::Whole,
            Phase::Sealed { .. } => epoch == Epoch::Whole && self.has(Flaw::SealTakesPushes),
            Phase::Ceded { .. } | Phase::Purged { .. } => {
                epoch == Epoch::Low
                    || self.has(Flaw::PushesIgnoreEpochs)
                    || self.has(Flaw::StalePushesAreRefused)
            }
            Phase::Open => true,
            Phase::Unborn | Phase::Filling | Phase::Ready { .. } | Phase::Cancelled | Phase::Deleted => false,
        }
    }

    /// Whether a replica in `phase` answers a pull, under a lease that it got in phase `leased`.
    ///
    /// A lease from before the handover still covers the old epoch. That *grace* gives workers time to learn the new routes.
    pub(super) fn answers(&self, phase: Phase, leased: Phase, epoch: Epoch) -> bool {
        let has_grace = leased.heir().is_none() || self.has(Flaw::GraceOutlastsLease);
        match phase {
            Phase::Whole | Phase::Sealed { .. } => epoch == Epoch::Whole,
            _ if phase.heir().is_some() && (epoch == Epoch::Low || self.has(Flaw::PullsIgnoreEpochs)) => true,
            Phase::Ceded { .. } => has_grace,
            Phase::Purged { .. } => has_grace && self.has(Flaw::GraceOutlastsPurge),
            _ => phase == Phase::Open,
        }
    }

    /// `None` if the request changes nothing.
    pub(super) fn apply(&self, mut shard: Shard, request: Request) -> Option<Shard> {
        let Request { worker, call, epoch, tag } = request;
        let nth = usize::from(worker);
        if !self.takes(shard.phase, epoch) || shard.sessions[nth] != Some(tag) {
            return None;
        }
        shard.sessions[nth] = Some(Tag { sequence: tag.sequence + 1, ..tag });
        let is_stale = epoch == Epoch::Whole && shard.phase.heir().is_some();
        if worker < shard.writer.holder || (is_stale && self.has(Flaw::StalePushesAreRefused)) {
            shard.refused[nth] |= 1 << call;
            return Some(shard);
        }
        let call = self.calls[nth][usize::from(call)];
        match call {
            Call::TakeName => shard.writer.holder = worker,
            Call::Batch(_) if shard.writer.has_batch => return Some(shard),
            Call::Batch(_) => shard.writer.has_batch = true,
            Call::Push(_) | Call::LowPush(_) => {}
        }
        for &half in epoch.halves() {
            shard.has_repeat |= shard.rows[half] & call.bits(half) != 0;
            shard.rows[half] |= call.bits(half);
        }
        Some(shard)
    }
}
