//! Messages come back as they were sent, payloads are never copied, and nothing but a whole message decodes.

use std::fmt::Debug;

use bytes::Bytes;
use embedps_protocol::codec::{MAX_HEAD_BYTES, Message, decode, encode, encoded_bytes, message_bytes};
use embedps_protocol::peer::{Body, Frame, KeptPayload, Note, Parcel, RaftKind, RaftMessage, Start};
use embedps_protocol::{
    Address, Answer, ClusterId, Command, Decline, Entry, Epoch, Level, LevelOffer, Member, Membership, Op,
    Placement, Position, PushTag, ReplicaId, Request, Response, SessionId, Settings, ShardId,
};
use embedps_table::{Cursor, Init, Optimizer, Piece, Table, TableId, TableSpec};

const TAG: PushTag =
    PushTag { session: SessionId { index: 3, key: u64::MAX }, sequence: 5, answered_below: 4 };

fn push(batch: Bytes) -> Request {
    let op = Op::Push {
        shard: ShardId(2),
        tag: TAG,
        writer: None,
        claims: Default::default(),
        tables_version: 1,
        batch,
    };
    Request { cluster: Some(ClusterId(7)), relay: false, id: 1, epoch: Epoch::SOLE, op }
}

/// Has a payload in every place that a frame can have one, and empty ones between them.
fn frame() -> Frame {
    let position = Position { term: 2, index: 9, ..Position::default() };
    let entry =
        |payload: &'static str| Entry { position, command: Command::Push(TAG), payload: payload.into() };
    let append = RaftMessage {
        kind: RaftKind::Append,
        term: 2,
        position,
        commit: position,
        reject: false,
        reject_hint: 0,
        handover: false,
        entries: vec![entry("first"), entry(""), entry("third")],
        kept: vec![KeptPayload { index: 9, number: 7 }],
    };
    let piece = Piece { rows: "rows".into(), ..Piece::empty(Cursor::START, Cursor::END, 9) };
    let start = Some(Start { position, state: "state".into() });
    let from = embedps_protocol::peer::Reached {
        committed: Position::default(),
        has_begun: false,
        rows: Cursor::START,
    };
    let parcel = Parcel { from, start, entries: vec![entry("fourth")], piece: Some(piece), applied: 9 };
    let note = |body| Note::Replica {
        history: Default::default(),
        committed: None,
        last_update: None,
        shard: ShardId::CATALOG,
        from: ReplicaId(1),
        to: ReplicaId(2),
        lives: Default::default(),
        body,
    };
    let notes = vec![
        note(Body::Raft(append)),
        Note::WantMap,
        note(Body::Parcel { nonce: 8, number: 1, parcel: Some(Box::new(parcel)) }),
    ];
    Frame {
        levels: LevelOffer { active: Some(Level::SECOND), ..LevelOffer::OURS },
        from: "host:1".into(),
        cluster: None,
        map_version: 4,
        out_of_memory: true,
        has_just_started: true,
        delay: Default::default(),
        link: Default::default(),
        notes,
    }
}

fn check<M: Message + Clone + Debug + PartialEq>(message: M) {
    let encoded = encode(message.clone());
    let bytes = encoded.to_bytes();
    assert_eq!(encoded.byte_len(), bytes.len());
    assert_eq!(decode(bytes.clone()), Ok(message));
    assert!((0..bytes.len()).all(|end| decode::<M>(bytes.slice(..end)).is_err()));
    assert!(decode::<M>([&bytes[..], &[0]].concat().into()).is_err());
}

#[test]
fn a_message_decodes_from_exactly_its_own_bytes() {
    check(frame());
    check(push("gradients".into()));
    check(push(Bytes::new()));
    let keys = "keys".into();
    check(Request {
        cluster: None,
        relay: false,
        epoch: Epoch::NONE,
        id: 0,
        op: Op::Pull { shard: ShardId(0), claims: Default::default(), tables_version: 2, hedge: false, keys },
    });
    for result in [Ok(Answer::Rows("rows".into())), Ok(Answer::Done), Err(Decline::Redirect("host:2".into()))]
    {
        check(Response { map_version: 3, clients: 300, ..Response::bare(u64::MAX, result) });
    }
}

#[test]
fn a_payload_is_sent_from_its_buffer_and_decoded_in_place() {
    let batch = Bytes::from(vec![7; 1000]);
    let encoded = encode(push(batch.clone()));
    assert_eq!(encoded.chunks[1].as_ptr(), batch.as_ptr());
    let bytes = encoded.to_bytes();
    let Ok(Request { op: Op::Push { batch, .. }, .. }) = decode(bytes.clone()) else { panic!() };
    assert_eq!(batch.as_ptr_range().end, bytes.as_ptr_range().end);
}

#[test]
fn lengths_that_lie_are_refused() {
    let with_head = |head: &[u8]| Bytes::from([&(head.len() as u32).to_le_bytes(), head].concat());
    let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];
    let empty = encode(Frame { notes: Vec::new(), ..frame() }).to_bytes();
    let frame_start = &empty[4..empty.len() - 2];
    assert!(decode::<Frame>(with_head(&[frame_start, &[0, 0]].concat())).is_ok());
    // A count of notes, a count of payloads, and a payload that no field takes.
    for rest in [huge.to_vec(), [&[0], &huge[..]].concat(), vec![0, 1, 0]] {
        assert!(decode::<Frame>(with_head(&[frame_start, &rest].concat())).is_err());
    }
    let long = Frame { from: "a".repeat(MAX_HEAD_BYTES).as_str().into(), ..frame() };
    assert!(decode::<Frame>(encode(long).to_bytes()).is_err());
}

#[test]
fn a_note_is_measured_to_the_byte() {
    let (mut whole, empty) = (frame(), Frame { notes: Vec::new(), ..frame() });
    let measured: usize = whole.notes.iter_mut().map(message_bytes).sum();
    assert_eq!(encode(empty).byte_len() + measured, encode(whole).byte_len());
}

#[test]
fn the_largest_map_can_be_sent() {
    // The longest name that a host can have, on every member of groups that are all on the move.
    let node = Address::from(format!("{}:65535", "h".repeat(253)).as_str());
    let members = |count| vec![Member { id: ReplicaId(u64::MAX), node: node.clone() }; count];
    let members = Membership {
        index: u64::MAX,
        term: u64::MAX,
        voters: members(6),
        learners: members(1),
        ..Membership::default()
    };
    let placement = Placement { members, target: vec![node; 5] };
    let spec =
        TableSpec::new(1024, Optimizer::Ftrl { lr: 1.0, beta: 1.0, l1: 1.0, l2: 1.0 }, Init::Zeros, u64::MAX);
    let tables = vec![Table::new(TableId(u64::MAX), "t".repeat(255), spec); 4096];
    let bytes = encoded_bytes(&placement) * (Settings::MAX_SHARDS as usize + 1) + encoded_bytes(&tables);
    assert!(bytes + (8 << 20) < MAX_HEAD_BYTES, "{bytes} bytes leave no room for the list of nodes");
}
