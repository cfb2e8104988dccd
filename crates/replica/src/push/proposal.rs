//! A request for the log, from its arrival at the leader until it is an entry.

use bytes::Bytes;
use embedps_protocol::{Change, Claims, Command, PushTag, RestoreStep, WriterOp, WriterTag};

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
}

impl Proposal {
    pub(crate) fn pusher(&self) -> Pusher {
        match self {
            Self::Push { tag: PushTag { session, .. }, .. }
            | Self::Command(Command::CloseSession(session)) => Some(*session),
            Self::Command(_) => None,
        }
    }

    pub(crate) fn tag(&self) -> Option<PushTag> {
        if let Self::Push { tag, .. } = self { Some(*tag) } else { None }
    }

    /// Whether a push waits as long as this does: itself, or the first of a session.
    pub(crate) fn holds_up_a_push(&self) -> bool {
        matches!(self, Self::Push { .. } | Self::Command(Command::OpenSession { .. }))
    }

    pub(crate) fn cost_bytes(&self) -> usize {
        REQUEST_COST_BYTES
            + match self {
                Self::Push { writer, claims, batch, .. } => {
                    writer.as_ref().map_or(0, |writer| writer.bytes()) + size_of_val(&**claims) + batch.len()
                }
                Self::Command(command) => command.extra_bytes(),
            }
    }

    /// Whether its answer says that something is saved, which takes a majority of the full count of replicas. The
    /// others only read, or say where replicas may be built, without which a group could not regrow.
    pub(crate) fn saves(&self) -> bool {
        match self {
            Self::Command(Command::Catalog(changes)) => {
                !changes.iter().all(|change| matches!(change, Change::Node(..) | Change::Repairs { .. }))
            }
            Self::Command(Command::Writers { op, .. }) => {
                !matches!(**op, WriterOp::Look { .. } | WriterOp::List { .. })
            }
            Self::Command(Command::Digest(_) | Command::Cut(_) | Command::CloseSession(_)) => false,
            Self::Push { .. } | Self::Command(_) => true,
        }
    }

    /// Whether it may go into a full log. That takes the cluster's secret, and may be what makes room.
    pub(crate) fn is_an_operators(&self) -> bool {
        match self {
            Self::Command(Command::Catalog(changes)) => changes.iter().all(|change| {
                matches!(
                    change,
                    Change::DropTable(_) | Change::Node(..) | Change::Restore(RestoreStep::Abandon { .. })
                )
            }),
            other => matches!(other, Self::Command(Command::Digest(_))),
        }
    }
}
