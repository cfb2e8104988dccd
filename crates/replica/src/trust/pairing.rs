//! Whether a log and a checkpoint belong together. The mark vouches for the log alone, and each file can go back by itself.
//!
//! - The log names the newest checkpoint before it gives up any entry. Together they must reach that far, and as far as the
//!   log knows to be committed. So a current log with an old checkpoint lacks nothing that the replica has confirmed.
//! - The checkpoint names its first entry and its last, and the log must not have others in their place. So an old log
//!   with a current checkpoint commits nothing that the group has discarded. The last is known once it is [loaded](crate::transfer::Load::goes_with).

use embedps_protocol::Entry;

use crate::consensus::Log;
use crate::disk::{CheckpointHead, Meta, Origin};

pub(crate) enum Pairing<'a> {
    Sound(&'a CheckpointHead, Box<Log>),
    /// None that this log can start from.
    NoCheckpoint,
    Broken(&'static str),
}

/// `outlines` are the log's entries.
pub(crate) fn pair<'a>(meta: &Meta, outlines: &[Entry], head: Option<&'a CheckpointHead>) -> Pairing<'a> {
    let is_ours = |head: &&CheckpointHead| head.replica == meta.id && !matches!(meta.origin, Origin::Copy(_));
    let Some(head) = head.filter(is_ours) else { return Pairing::NoCheckpoint };
    let (start, origin) = (head.position, meta.origin.position());
    let is_rival = |entry: &Entry| entry.position.index == start.index && entry.position != start;
    let log = Log::on_disk(start, outlines).filter(|_| !outlines.iter().any(is_rival));
    if start < origin && !log.as_ref().is_some_and(|log| log.holds(origin)) {
        return Pairing::NoCheckpoint;
    }
    match log {
        None => Pairing::Broken("its log does not go on from its checkpoint"),
        Some(log) if log.last().index < meta.commit => {
            Pairing::Broken("its checkpoint is older than its log")
        }
        // Without a seal it may be of a format that never says whether it is committed.
        Some(_) if head.is_sealed && !head.is_committed && !matches!(meta.origin, Origin::Retiring(_)) => {
            Pairing::Broken("its log is from before it retired")
        }
        Some(log) => Pairing::Sound(head, log.into()),
    }
}
