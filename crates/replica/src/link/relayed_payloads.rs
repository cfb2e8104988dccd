//! Spares a relayed push the way back to its entry node, which is one of its leader's followers.
//!
//! The entry node keeps the payload, under a number that goes with it. The first time that the leader sends that node an
//! entry whose payload is this very buffer, it sends the number in its place. So a relay costs no more bytes between the
//! nodes than a push that went to its leader.
//!
//! No number is used twice, so the entry node puts back the right bytes or none. If it has none, it cuts the append short
//! there, as if the rest were lost, and the leader sends that again whole.

use std::collections::BTreeMap;
use std::mem::take;

use bytes::Bytes;
use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::peer::{Body, KeptPayload, Note, RaftMessage, RelayedRequest};
use embedps_protocol::{Address, Op};

/// A leader names a payload for so long after it has arrived. Clients stop relaying once pushes take longer.
const NAMED_TICKS: u64 = 20;
/// That leaves time for the way there and back.
const KEPT_TICKS: u64 = 160;
/// A smaller payload costs less to send again than to keep.
const MIN_BYTES: usize = 64;
/// A payload would pin its whole request. So it is copied unless it has this many bytes, and so many times what the head holds.
/// On the wire, a head's numbers can be padded to ten times their size.
const MIN_SHARED_BYTES: usize = 4 << 10;
const MIN_SHARED_HEADS: usize = 32;
/// What a payload takes here beside its bytes.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct RelayedPayloads {
    last_number: u64,
    /// As an entry node, by their numbers.
    here: PayloadCache<u64>,
    /// As a leader, by their entry node and where they lie in memory. Each is held, so nothing else can come to lie there.
    elsewhere: PayloadCache<(usize, usize, Address)>,
}

/// Holds payloads up to a bound, and each for a while.
struct PayloadCache<K> {
    items: BTreeMap<K, Item>,
    free_bytes: usize,
}

struct Item {
    number: u64,
    payload: Bytes,
    ticks_left: u64,
}

impl RelayedPayloads {
    /// `nonce` must be new at each start, so that no number from before fits a later payload.
    pub(super) fn new(bound_bytes: usize, nonce: u64) -> Self {
        Self {
            last_number: nonce,
            here: PayloadCache::new(bound_bytes),
            elsewhere: PayloadCache::new(bound_bytes),
        }
    }

    /// Keeps the payload of a relayed push, and takes those that the node keeps out of an append.
    pub(super) fn send(&mut self, to: &Address, note: &mut Note) {
        match note {
            Note::Relay(RelayedRequest { op, kept, .. }) => {
                let Op::Push { batch, .. } = &*op else { return };
                let number = self.last_number.wrapping_add(1);
                let is_small = batch.len() < MIN_SHARED_BYTES.max(MIN_SHARED_HEADS * encoded_bytes(op));
                let payload = if is_small { Bytes::copy_from_slice(batch) } else { batch.clone() };
                let item = Item { number, payload, ticks_left: KEPT_TICKS };
                (self.last_number, *kept) = (number, self.here.put(number, item).then_some(number));
            }
            Note::Replica { body: Body::Raft(RaftMessage { entries, kept, .. }), .. } => {
                for entry in entries {
                    if let Some(Item { number, .. }) = self.elsewhere.take(&place(&entry.payload, to)) {
                        entry.payload = Bytes::new();
                        kept.push(KeptPayload { index: entry.position.index, number });
                    }
                }
            }
            _ => {}
        }
    }

    /// The other end of [`Self::send`]. Returns whether it has put a payload back.
    pub(super) fn receive(&mut self, from: &Address, note: &mut Note) -> bool {
        match note {
            Note::Relay(RelayedRequest { op: Op::Push { batch, .. }, kept: Some(number), .. }) => {
                let item = Item { number: *number, payload: batch.clone(), ticks_left: NAMED_TICKS };
                self.elsewhere.put(place(batch, from), item);
                false
            }
            Note::Replica { body: Body::Raft(append), .. } if !append.kept.is_empty() => {
                self.put_back(append)
            }
            _ => false,
        }
    }

    fn put_back(&mut self, RaftMessage { entries, kept, .. }: &mut RaftMessage) -> bool {
        let mut has_found = false;
        for KeptPayload { index, number } in take(kept) {
            let at = entries.partition_point(|entry| entry.position.index < index);
            match self.here.take(&number).zip(entries.get_mut(at)) {
                Some((item, entry)) => (entry.payload, has_found) = (item.payload, true),
                None => entries.truncate(at),
            }
        }
        has_found
    }

    pub(super) fn tick(&mut self) {
        self.here.tick();
        self.elsewhere.tick();
    }
}

fn place(payload: &Bytes, node: &Address) -> (usize, usize, Address) {
    (payload.as_ptr().addr(), payload.len(), node.clone())
}

impl<K: Ord> PayloadCache<K> {
    fn new(bound_bytes: usize) -> Self {
        Self { items: BTreeMap::new(), free_bytes: bound_bytes }
    }

    /// Returns whether it was worth keeping, and there was room.
    fn put(&mut self, key: K, item: Item) -> bool {
        let is_kept = item.payload.len() >= MIN_BYTES
            && item.cost_bytes() <= self.free_bytes
            && !self.items.contains_key(&key);
        if is_kept {
            self.free_bytes -= item.cost_bytes();
            self.items.insert(key, item);
        }
        is_kept
    }

    fn take(&mut self, key: &K) -> Option<Item> {
        self.items.remove(key).inspect(|item| self.free_bytes += item.cost_bytes())
    }

    fn tick(&mut self) {
        self.items.values_mut().for_each(|item| item.ticks_left -= 1);
        let expired = self.items.extract_if(.., |_, item| item.ticks_left == 0);
        self.free_bytes += expired.map(|(_, item)| item.cost_bytes()).sum::<usize>();
    }
}

impl Item {
    fn cost_bytes(&self) -> usize {
        self.payload.len() + OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::codec::{decode, encode};
    use embedps_protocol::{Command, Entry, Epoch, Position, PushTag, SessionId, ShardId};

    use super::*;
    use crate::link::tests::note;

    const BOUND_BYTES: usize = 2000;

    /// Returns the payload as the leader has it.
    fn relay(entry_node: &mut RelayedPayloads, leader: &mut RelayedPayloads, byte: u8) -> Bytes {
        let tag = PushTag { session: SessionId { index: 0, key: 0 }, sequence: 0, answered_below: 0 };
        let received = Bytes::from(vec![byte; 60_000]);
        let (shard, batch) = (ShardId(0), received.slice(..1000));
        let op = Op::Push { shard, tag, writer: None, claims: [].into(), tables_version: 1, batch };
        let request = RelayedRequest {
            process: 0,
            connection: 0,
            id: 0,
            epoch: Epoch::NONE,
            kept: None,
            team: Default::default(),
            op,
        };
        let mut note = Note::Relay(request);
        entry_node.send(&"leader".into(), &mut note);
        note = decode(encode(note).to_bytes()).unwrap();
        assert!(received.is_unique(), "the whole request is kept");
        leader.receive(&"entry".into(), &mut note);
        let Note::Relay(RelayedRequest { op: Op::Push { batch, .. }, .. }) = note else { unreachable!() };
        batch
    }

    fn append(payloads: &[&Bytes]) -> Note {
        let entry = |(index, payload): (u64, &&Bytes)| Entry {
            position: Position { index, ..Position::default() },
            command: Command::Noop,
            payload: Bytes::clone(payload),
        };
        let entries = (1..).zip(payloads).map(entry).collect();
        note(Body::Raft(RaftMessage { entries, ..RaftMessage::empty_append(1, Position::default()) })).1
    }

    fn sent(leader: &mut RelayedPayloads, to: &str, mut note: Note) -> Note {
        leader.send(&to.into(), &mut note);
        note
    }

    #[test]
    fn a_payload_is_left_out_once_and_only_for_the_node_that_keeps_it() {
        let [mut entry_node, mut leader] = [1, 2].map(|nonce| RelayedPayloads::new(BOUND_BYTES, nonce << 32));
        for byte in 0..5 {
            let relayed = relay(&mut entry_node, &mut leader, byte);
            let beyond_the_bound = relay(&mut entry_node, &mut leader, 9);
            let whole = append(&[&Bytes::copy_from_slice(&relayed), &relayed, &beyond_the_bound]);
            let [other, mut first, again] =
                ["other", "entry", "entry"].map(|node| sent(&mut leader, node, whole.clone()));
            assert!(other == whole && again == whole);
            assert_eq!(encode(first.clone()).byte_len() / 1000, 2);
            assert!(entry_node.receive(&"leader".into(), &mut first));
            assert_eq!(first, whole);
        }
    }

    #[test]
    fn an_append_ends_before_a_payload_that_has_expired_or_was_kept_before_a_restart() {
        for has_restarted in [false, true] {
            let [mut entry_node, mut leader] =
                [1, 2].map(|nonce| RelayedPayloads::new(BOUND_BYTES, nonce << 32));
            let (relayed, direct) = (relay(&mut entry_node, &mut leader, 1), Bytes::from("direct"));
            let mut note = sent(&mut leader, "entry", append(&[&direct, &relayed, &direct]));
            if has_restarted {
                entry_node = RelayedPayloads::new(BOUND_BYTES, 3 << 32);
                relay(&mut entry_node, &mut leader, 2);
            } else {
                (0..KEPT_TICKS).for_each(|_| entry_node.tick());
                assert_eq!(entry_node.here.free_bytes, BOUND_BYTES);
            }
            assert!(!entry_node.receive(&"leader".into(), &mut note));
            assert_eq!(note, append(&[&direct]));
        }
    }
}
