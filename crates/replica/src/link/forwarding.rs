//! Gets the notes of a [recovery](crate::trust), and those between a node and the catalog, round a cut link by way of a third node.
//!
//! A rebooted replica needs the word of every other voter, so one cut link would otherwise keep it out of its group. And the
//! catalog's leader would give up a node that it alone cannot hear. In a large cluster, announcements go this way as a rule: see `node/gathering.rs`.
//!
//! To its receiver a forwarded note is a late duplicate, as any note may be. It shows nothing of the link to its sender.

use bytes::Bytes;
use embedps_protocol::codec::{Message, decode, encode_in};
use embedps_protocol::layout::Layout;
use embedps_protocol::peer::{Body, Note};
use embedps_protocol::{Address, Level};

use crate::context::Env;

/// What this node sends to the third one.
pub(crate) fn wrap(env: &Env, to: &Address, note: Note) -> Note {
    let layout =
        if env.levels.active >= Level::THIRD { Layout::of(env.levels.active) } else { note.layout() };
    Note::Forward { from: env.address.clone(), to: to.clone(), note: encode_in(layout, note).to_bytes() }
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
