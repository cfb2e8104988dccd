//! Gets a note through a link that [loses large packets](super::probes), in *fragments* on the lane for small notes.
//!
//! Only one fragment is under way on a link, so that TCP cannot join them into a large packet. That is slow, and is only for the
//! tails without which a group can elect nobody. To its receiver the whole is a note that was delayed, as any may be.

use std::collections::VecDeque;

use bytes::Bytes;
use embedps_protocol::ShardId;
use embedps_protocol::codec::{MAX_MESSAGE_BYTES, decode, encode};
use embedps_protocol::peer::{Fragment, Note};

use super::Rounds;

/// With its frame, and one of statuses beside it, this fits the least MTU of IPv6.
const FRAGMENT_BYTES: usize = 512;
const RESEND_TICKS: u64 = 8;
/// Either side forgets a note that has not moved for so long. That outlasts the replacement of a stuck connection.
const PATIENCE_TICKS: u64 = 800;

#[derive(Default)]
pub(super) struct Fragments {
    /// At most one for each group, with the one that is under way.
    waiting: VecDeque<(ShardId, Note)>,
    sending: Option<Sending>,
    receiving: Option<Receiving>,
}

struct Sending {
    id: u64,
    shard: ShardId,
    whole: Bytes,
    offset: usize,
    moved_round: u64,
    sent_round: Option<u64>,
}

struct Receiving {
    id: u64,
    bytes: Vec<u8>,
    moved_round: u64,
}

impl Fragments {
    pub(super) fn add(&mut self, shard: ShardId, note: Note) {
        if self.sending.as_ref().is_some_and(|it| it.shard == shard) {
            return;
        }
        match self.waiting.iter_mut().find(|(other, _)| *other == shard) {
            Some((_, earlier)) => *earlier = note,
            None => self.waiting.push_back((shard, note)),
        }
    }

    pub(super) fn stop_sending(&mut self) {
        self.waiting.clear();
        self.sending = None;
    }

    /// The fragment to send now. `last_id` is of the last note that was begun, on any link.
    pub(super) fn poll(&mut self, rounds: &Rounds, last_id: &mut u64) -> Option<Note> {
        self.receiving.take_if(|it| rounds.ticks_since(it.moved_round) > PATIENCE_TICKS);
        if self.sending.as_ref().is_some_and(|it| rounds.ticks_since(it.moved_round) > PATIENCE_TICKS) {
            self.stop_sending();
        }
        if self.sending.is_none() {
            let (shard, note) = self.waiting.pop_front()?;
            *last_id = last_id.wrapping_add(1);
            let (id, whole, moved_round) = (*last_id, encode(note).to_bytes(), rounds.newest());
            self.sending = Some(Sending { id, shard, whole, offset: 0, moved_round, sent_round: None });
        }
        let is_due =
            |it: &&mut Sending| it.sent_round.is_none_or(|it| rounds.ticks_since(it) >= RESEND_TICKS);
        let Sending { id, whole, offset, sent_round, .. } = self.sending.as_mut().filter(is_due)?;
        *sent_round = Some(rounds.newest());
        let end = whole.len().min(*offset + FRAGMENT_BYTES);
        let (is_last, bytes) = (end == whole.len(), whole.slice(*offset..end));
        Some(Note::Fragment(Fragment { id: *id, offset: *offset as u64, is_last, bytes }))
    }

    /// The peer has the fragment at this offset.
    pub(super) fn confirm(&mut self, rounds: &Rounds, id: u64, offset: u64) {
        if let Some(it) = self.sending.as_mut().filter(|it| it.id == id && it.offset as u64 == offset) {
            (it.offset, it.moved_round, it.sent_round) = (it.offset + FRAGMENT_BYTES, rounds.newest(), None);
        }
        self.sending.take_if(|it| it.offset >= it.whole.len());
    }

    /// Returns the note that this fragment completes. Every fragment is confirmed, so a note of which one is missing ends unread.
    pub(super) fn take(&mut self, rounds: &Rounds, fragment: &Fragment) -> Option<Note> {
        let Fragment { id, offset, is_last, ref bytes } = *fragment;
        if offset == 0 && self.receiving.as_ref().is_none_or(|it| it.id != id) {
            self.receiving = Some(Receiving { id, bytes: Vec::new(), moved_round: rounds.newest() });
        }
        let is_next = |it: &&mut Receiving| it.id == id && it.bytes.len() as u64 == offset;
        let receiving =
            self.receiving.as_mut().filter(is_next).filter(|it| it.bytes.len() < MAX_MESSAGE_BYTES)?;
        receiving.bytes.extend_from_slice(bytes);
        receiving.moved_round = rounds.newest();
        decode(self.receiving.take_if(|_| is_last)?.bytes.into()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(byte: u8) -> Note {
        Note::Probe { padding: vec![byte; 3 * FRAGMENT_BYTES].into() }
    }

    fn split(note: Note, last_id: &mut u64) -> Vec<Fragment> {
        let (rounds, mut sender, mut all) = (Rounds::new(0), Fragments::default(), Vec::new());
        sender.add(ShardId(0), note);
        while let Some(Note::Fragment(fragment)) = sender.poll(&rounds, last_id) {
            assert_eq!(sender.poll(&rounds, last_id), None, "two fragments are under way");
            (0..2).for_each(|_| sender.confirm(&rounds, fragment.id, fragment.offset));
            all.push(fragment);
        }
        all
    }

    #[test]
    fn a_note_is_put_together_only_from_all_its_own_fragments_in_order() {
        let mut last_id = 0;
        let [a, b] = [1, 2].map(|byte| split(note(byte), &mut last_id));
        let join = |fragments: &[&Fragment]| {
            let (rounds, mut receiver) = (Rounds::new(0), Fragments::default());
            fragments.iter().filter_map(|it| receiver.take(&rounds, it)).collect::<Vec<_>>()
        };
        assert_eq!(join(&[&a[0], &a[1], &a[0], &a[1], &a[3], &a[2], &a[3], &a[3]]), [note(1)]);
        assert_eq!(join(&[&a[0], &a[1], &a[1], &a[3]]), []);
        assert!(join(&[&a[0], &b[1], &a[2], &a[3]]).is_empty(), "two notes are mixed");
    }
}
