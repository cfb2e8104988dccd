//! Gets the notes of a [recovery](crate::trust), and those between a node and the catalog, round a cut link by way of a third node.
//!
//! A rebooted replica needs the word of every other voter, so one cut link would otherwise keep it out of its group. And the
//! catalog's leader would give up a node that it alone cannot hear.
//!
//! To its receiver a forwarded note is a late duplicate, as any note may be. It shows nothing of the link to its sender.

use bytes::Bytes;
use embedps_protocol::Address;
use embedps_protocol::codec::{decode, encode};
use embedps_protocol::peer::{Body, Note};

/// What to send to the third node.
pub(crate) fn wrap(from: &Address, to: &Address, note: Note) -> Note {
    Note::Forward { from: from.clone(), to: to.clone(), note: encode(note).to_bytes() }
}

/// The note inside, if it is of a kind that is forwarded.
pub(crate) fn open(note: Bytes) -> Option<Note> {
    decode(note).ok().filter(|it| {
        matches!(
            it,
            Note::Replica { body: Body::Ask { .. } | Body::Tell { .. }, .. }
                | Note::Announce(_)
                | Note::Welcome { .. }
                | Note::Report { .. }
                | Note::Recorded { .. }
        )
    })
}
