//! A request for the log, from its arrival at the leader until it is an entry.

use bytes::Bytes;
use embedps_protocol::{Change, Claims, Command, PushTag, RestoreStep, SessionId, WriterTag};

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

    /// The push that waits as long as this does: itself, or the first of a session that has no index yet.
    pub(crate) fn waiter(&self) -> Option<PushTag> {
        let &Self::Command(Command::OpenSession { key, .. }) = self else { return self.tag() };
        Some(PushTag { session: SessionId { index: 0, key }, sequence: 0, answered_below: 0 })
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
