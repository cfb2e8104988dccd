//! A request for the log, from its arrival at the leader until it is an entry.

use bytes::Bytes;
use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::{
    Change, Claims, Command, CutStep, PushTag, RestoreStep, SessionId, SplitChange, SplitStep, WriterTag,
};

use super::Attempt;
use super::screening::Screened;
use crate::asker::REQUEST_COST_BYTES;
use crate::grants::Pusher;

/// What a client wants in the log.
pub(crate) enum Proposal {
    Push {
        tag: PushTag,
        writer: Option<Box<WriterTag>>,
        claims: Claims,
        tables_version: u64,
        batch: Bytes,
        screened: Option<Screened>,
    },
    Command(Command),
    Split(Box<SplitStep>, Bytes),
}

impl Proposal {
    pub(crate) fn pusher(&self) -> Pusher {
        match self {
            Self::Push { tag: PushTag { session, .. }, .. }
            | Self::Command(Command::CloseSession(session)) => Some(*session),
            Self::Command(_) | Self::Split(..) => None,
        }
    }

    pub(crate) fn tag(&self) -> Option<PushTag> {
        if let Self::Push { tag, .. } = self { Some(*tag) } else { None }
    }

    /// The push that waits as long as this does: itself, or the first of a session.
    pub(crate) fn attempt(&self) -> Option<Attempt> {
        match *self {
            Self::Command(Command::OpenSession { key, .. }) => {
                Some(Attempt { session: SessionId { index: 0, key }, sequence: 0 })
            }
            _ => self.tag().map(Attempt::from),
        }
    }

    /// A cut keeps the range with which it was taken.
    pub(crate) fn suits_any_epoch(&self) -> bool {
        matches!(self, Self::Split(..) | Self::Command(Command::Cut(CutStep::Advance { .. })))
    }

    pub(crate) fn cost_bytes(&self) -> usize {
        REQUEST_COST_BYTES
            + match self {
                Self::Push { writer, claims, batch, .. } => {
                    writer.as_ref().map_or(0, |writer| writer.bytes()) + size_of_val(&**claims) + batch.len()
                }
                Self::Command(command) => command.extra_bytes(),
                Self::Split(step, payload) => encoded_bytes(step) + payload.len(),
            }
    }

    /// Whether its answer says that something is saved, which takes a majority of the full count of replicas. The
    /// others only read, or say where replicas may be built, without which a group could not be recovered and regrow.
    pub(crate) fn saves(&self) -> bool {
        match self {
            Self::Command(Command::Catalog(changes)) => !changes.iter().all(|change| {
                matches!(
                    change,
                    Change::Node(..) | Change::Repairs { .. } | Change::Split(SplitChange::Abandon(_))
                )
            }),
            Self::Command(Command::Writers { op, .. }) => op.is_update(),
            Self::Command(Command::Digest(_) | Command::Cut(_) | Command::CloseSession(_)) => false,
            Self::Push { .. } | Self::Command(_) | Self::Split(..) => true,
        }
    }

    /// Whether it may go into a full log. That takes the cluster's secret, and may be what makes room.
    pub(crate) fn is_an_operators(&self) -> bool {
        match self {
            Self::Command(Command::Catalog(changes)) => changes.iter().all(|change| {
                matches!(
                    change,
                    Change::DropTable(_)
                        | Change::EditTable { edit: embedps_table::TableEdit::Drop, .. }
                        | Change::Node(..)
                        | Change::Restore(RestoreStep::Abandon { .. })
                )
            }),
            other => matches!(other, Self::Command(Command::Digest(_))),
        }
    }
}
