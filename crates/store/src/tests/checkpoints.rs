//! A shard has its old checkpoint or its new one, and a piece comes back as written or as damage.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicUsize, Ordering};

use embedps_protocol::disk::{CheckpointHead, CheckpointOp};
use embedps_table::{Cursor, Piece};

use super::*;
use crate::checksum::{encode_body, encode_words};

const PIECE_BYTES: [usize; 4] = [10_000, 0, 4_050, 700];

pub(super) fn head(index: u64) -> CheckpointHead {
    CheckpointHead {
        replica: ReplicaId(7),
        position: Position { term: 1, index, ..Position::default() },
        state: noise(index, 300),
        cluster: index.is_multiple_of(2).then_some(embedps_protocol::ClusterId(index)),
        is_committed: !index.is_multiple_of(3),
        is_sealed: index % 4 == 2,
        committed_updates: if index % 4 == 2 { index } else { 0 },
        end: None,
    }
}

pub(super) fn piece(index: u64, number: u64) -> Piece {
    let rows = noise(index << 8 | number, PIECE_BYTES[number as usize]);
    Piece { rows, ..Piece::empty(Cursor::START, Cursor::END, index + number) }
}

impl Running {
    fn succeeds(&self, shard: ShardId, op: CheckpointOp) -> bool {
        self.store.checkpoint(shard, op);
        matches!(self.next(), DiskEvent::Written { ok: true, .. })
    }

    fn add(&self, shard: ShardId, index: u64, number: u64) -> bool {
        self.succeeds(shard, CheckpointOp::Add { ticket: Ticket(0), piece: piece(index, number) })
    }

    pub(super) fn draft(&self, shard: ShardId, index: u64) {
        self.store.checkpoint(shard, CheckpointOp::Begin(head(index)));
        assert!((0..4).all(|number| self.add(shard, index, number)));
    }

    pub(super) fn finish(&self, shard: ShardId) -> bool {
        self.succeeds(shard, CheckpointOp::Finish { ticket: Ticket(0) })
    }

    fn piece(&self, shard: ShardId, number: u64) -> Result<Piece, Damaged> {
        self.store.checkpoint(shard, CheckpointOp::Read { ticket: Ticket(0), number });
        match self.next() {
            DiskEvent::Piece { piece, .. } => piece,
            event => panic!("{event:?}"),
        }
    }
}

#[test]
fn the_small_pieces_of_many_drafts_share_writes_and_come_back_whole() {
    const PIECES: u64 = 300;
    let (machine, steps) = (Machine::new(), Arc::new(AtomicUsize::new(0)));
    let ((running, _), counted) = (machine.open(), steps.clone());
    machine.break_disk(move |_, _| {
        counted.fetch_add(1, Ordering::Relaxed);
        Ok(())
    });
    let shards = || (0..20).map(ShardId);
    let nth = |shard: ShardId, nth: u64| match nth {
        100 => Piece { rows: noise(shard.0.into(), 200_000), ..piece(nth, 0) },
        _ => piece(nth + u64::from(shard.0), 1 + nth % 2 * 2),
    };
    shards().for_each(|shard| running.store.checkpoint(shard, CheckpointOp::Begin(head(1))));
    for (shard, number) in (0..PIECES).flat_map(|number| shards().map(move |shard| (shard, number))) {
        assert!(running.succeeds(shard, CheckpointOp::Add { ticket: Ticket(0), piece: nth(shard, number) }));
    }
    assert!(shards().all(|shard| running.finish(shard)));
    assert!(steps.load(Ordering::Relaxed) < 20 * PIECES as usize / 10, "{steps:?} steps on the disk");
    for (shard, number) in shards().step_by(7).flat_map(|shard| (0..PIECES).map(move |it| (shard, it))) {
        assert_eq!(running.piece(shard, number), Ok(nth(shard, number)));
    }
}

#[test]
fn only_a_finished_draft_replaces_the_checkpoint() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    for (shard, index) in [(A, 10), (ShardId::CATALOG, 20), (B, 30)] {
        running.draft(shard, index);
        assert!(running.finish(shard));
    }
    assert_eq!(running.piece(A, 0), Ok(piece(10, 0)));
    running.draft(A, 11);
    running.draft(A, 12);
    assert!(running.finish(A));
    assert_eq!(running.piece(A, 1), Ok(piece(12, 1)));
    running.draft(A, 13);
    running.store.checkpoint(A, CheckpointOp::Abandon);
    assert!(!running.add(A, 13, 0) && !running.finish(A));
    running.store.checkpoint(B, CheckpointOp::Delete);
    running.draft(ShardId::CATALOG, 21);
    drop(running);

    let (running, found) = machine.open();
    assert_eq!(found.checkpoints, BTreeMap::from([(A, head(12)), (ShardId::CATALOG, head(20))]));
    assert_eq!(image(&machine.data().join("checkpoints")).len(), 2);
    for number in [0, 1, 2, 3, 1, 3, 0] {
        assert_eq!(running.piece(A, number), Ok(piece(12, number)));
        assert_eq!(running.piece(ShardId::CATALOG, number), Ok(piece(20, number)));
    }
    assert!([(A, 4), (A, u64::MAX), (B, 0)].iter().all(|&(shard, n)| running.piece(shard, n).is_err()));
}

#[test]
fn a_draft_overwrites_the_checkpoint_that_was_replaced_last_and_keeps_nothing_of_it() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    for (shard, index) in [(A, 10), (B, 20)] {
        running.draft(shard, index);
        assert!(running.finish(shard));
    }
    let folder = machine.data().join("checkpoints");
    let replaced = fs::File::open(folder.join("0.checkpoint")).unwrap();
    running.draft(A, 11);
    running.store.checkpoint(A, CheckpointOp::Finish { ticket: Ticket(0) });
    running.store.checkpoint(B, CheckpointOp::Begin(head(21)));
    running.next();
    assert!(running.add(B, 21, 0) && running.finish(B));

    let (old, new) = (replaced.metadata().unwrap(), folder.join("1.checkpoint").metadata().unwrap());
    assert_eq!((new.ino(), new.len()), (old.ino(), 4 * crate::BLOCK_BYTES));
    assert_eq!((running.piece(B, 0), running.piece(B, 1)), (Ok(piece(21, 0)), Err(Damaged)));
    assert!((0..4).all(|number| running.piece(A, number) == Ok(piece(11, number))));
}

#[test]
fn a_crash_at_any_step_leaves_each_shard_a_whole_checkpoint() {
    for step in 0.. {
        let machine = Machine::new();
        let (running, _) = machine.open();
        for shard in [A, B] {
            running.draft(shard, 10);
            assert!(running.finish(shard));
        }
        let steps = AtomicUsize::new(0);
        machine.break_disk(move |_, _| {
            if steps.fetch_add(1, Ordering::SeqCst) < step { Ok(()) } else { Err(ErrorKind::Other.into()) }
        });
        let rounds = [(A, 11), (B, 12), (A, 13)];
        for (shard, index) in rounds {
            let pieces =
                (0..4).map(|number| CheckpointOp::Add { ticket: Ticket(0), piece: piece(index, number) });
            let ops = [CheckpointOp::Begin(head(index))].into_iter().chain(pieces);
            ops.chain([CheckpointOp::Finish { ticket: Ticket(index) }])
                .for_each(|op| running.store.checkpoint(shard, op));
        }
        drop(running.store);
        let mut confirmed = BTreeMap::from([(A, 10), (B, 10)]);
        for event in running.events {
            if let StoreEvent::Disk(DiskEvent::Written { shard, ticket: Ticket(index @ 1..), ok: true }) =
                event
            {
                confirmed.insert(shard, index);
            }
        }

        machine.mend_disk();
        let (running, found) = machine.open();
        for (&shard, &least) in &confirmed {
            let index = found.checkpoints[&shard].position.index;
            assert!(index >= least, "at step {step}");
            assert!((0..4).all(|n| running.piece(shard, n) == Ok(piece(index, n))), "at step {step}");
        }
        assert_eq!(image(&machine.data().join("checkpoints")).len(), 2);
        if confirmed[&A] == 13 {
            break;
        }
    }
}

#[test]
fn a_checkpoint_is_overwritten_only_once_its_replacement_is_durable() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.draft(A, 10);
    assert!(running.finish(A));
    let (sender, steps) = mpsc::channel();
    machine.break_disk(move |action, path| {
        let _ = sender.send((action, path.ends_with("checkpoints")));
        Ok(())
    });
    running.draft(A, 11);
    assert!(running.finish(A));
    running.draft(A, 12);
    let after_rename = steps.try_iter().skip_while(|(action, _)| *action != Action::Rename);
    let mut before_write = after_rename.take_while(|(action, _)| *action != Action::Write);
    assert!(before_write.any(|step| step == (Action::Sync, true)), "the new name is not durable");
}

#[test]
fn a_harmed_checkpoint_gives_no_wrong_piece() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.draft(A, 10);
    assert!(running.finish(A));
    drop(running);
    let path = machine.data().join("checkpoints/0.checkpoint");
    let sound = fs::read(&path).unwrap();
    let places = (0..sound.len()).filter(|at| sound[*at] != 0 && (at % 4096 < 24 || at % 499 == 0));
    for (at, cut) in places.flat_map(|at| [(at, false), (at, true)]) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, &bytes[..if cut { at } else { bytes.len() }]).unwrap();
        let (running, found) = machine.open();
        assert_eq!(found.checkpoints.get(&A), (at >= 4096).then_some(&head(10)));
        assert_eq!(found.headless.contains(&A), at < 4096);
        let sound_pieces =
            (0..4).filter_map(|n| running.piece(A, n).ok().inspect(|read| assert_eq!(*read, piece(10, n))));
        assert!(sound_pieces.count() < 4 || at < 4096, "byte {at}");
    }
    fs::write(path.with_file_name("1.checkpoint"), sound).unwrap();
    assert!(!machine.open().1.checkpoints.contains_key(&B));
}

/// As a later release might write them: an unknown variant, or a further field.
#[test]
fn a_sound_frame_that_does_not_parse_stops_the_node_and_is_left_as_it_is() {
    fn frame(seed: u64, fields: &impl serde::Serialize) -> (Vec<u8>, u64) {
        let (fields, checksum) = encode_body(seed, fields, &[]);
        let mut bytes = [encode_words(seed, &[fields.len() as u64, 0, checksum]), fields].concat();
        bytes.resize(crate::BLOCK_BYTES as usize, 0);
        (bytes, checksum)
    }
    let machine = Machine::new();
    drop(machine.open());
    let path = machine.data().join("checkpoints/0.checkpoint");
    let is_refusal =
        |why: String| why.contains("0.checkpoint") && why.contains("run the release that wrote it");

    let (first, seed) = frame(0, &head(10));
    for (second, _) in
        [frame(seed, &(Cursor::START, Cursor::END, 10u64, 99u8)), frame(seed, &(piece(10, 1), 1u8))]
    {
        let bytes = [&first[..], &second].concat();
        fs::write(&path, &bytes).unwrap();
        let (running, _) = machine.open();
        running.store.checkpoint(A, CheckpointOp::Read { ticket: Ticket(0), number: 0 });
        let StoreEvent::Failed(why) = running.events.recv().unwrap() else { panic!("it passes for damage") };
        assert!(is_refusal(why) && fs::read(&path).unwrap() == bytes);
    }
    fs::write(&path, frame(0, &(head(10), 1u8)).0).unwrap();
    assert!(machine.try_open("node:1").is_err_and(|error| is_refusal(error.to_string())) && path.exists());
}

#[test]
fn reads_that_are_under_way_together_are_answered_in_order_and_before_the_file_is_replaced() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    let sizes = [3_000_000, 5, 131_072, 0, 131_071, 200_001].repeat(4);
    let pieces = Vec::from_iter(
        (0..).zip(sizes).map(|(nth, bytes)| Piece { rows: noise(nth, bytes), ..piece(10, 0) }),
    );
    running.store.checkpoint(A, CheckpointOp::Begin(head(10)));
    for piece in pieces.clone() {
        assert!(running.succeeds(A, CheckpointOp::Add { ticket: Ticket(0), piece }));
    }
    assert!(running.finish(A));
    (0..24).for_each(|number| running.store.checkpoint(A, CheckpointOp::Read { ticket: Ticket(0), number }));
    running.store.checkpoint(A, CheckpointOp::Begin(head(11)));
    running.store.checkpoint(A, CheckpointOp::Finish { ticket: Ticket(0) });
    for written in pieces {
        assert!(matches!(running.next(), DiskEvent::Piece { piece: Ok(piece), .. } if piece == written));
    }
}

#[test]
fn a_full_disk_costs_the_draft_alone() {
    for refused in [Action::Create, Action::Write, Action::Sync, Action::Rename] {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.draft(A, 10);
        assert!(running.finish(A));
        machine.break_disk(
            move |action, _| if action == refused { Err(ErrorKind::StorageFull.into()) } else { Ok(()) },
        );
        running.store.checkpoint(A, CheckpointOp::Begin(head(11)));
        running.add(A, 11, 0);
        assert!(!running.finish(A));
        assert_eq!(image(&machine.data().join("checkpoints")).len(), 1);
        assert_eq!(running.piece(A, 3), Ok(piece(10, 3)));
        machine.mend_disk();
        running.draft(A, 12);
        assert!(running.finish(A));
    }
}

#[test]
fn checkpoints_outlive_a_damaged_log() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1)]);
    running.draft(A, 10);
    assert!(running.finish(A));
    drop(running);
    fs::write(&machine.log_files()[0], "rubbish").unwrap();
    let (running, found) = machine.open();
    assert!(found.replicas.is_empty() && found.checkpoints[&A] == head(10));
    assert_eq!(running.piece(A, 0), Ok(piece(10, 0)));
}

#[test]
fn a_checkpoint_ends_with_its_last_sound_piece() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    let end = |running: &Running| {
        running.store.checkpoint(A, CheckpointOp::ReadHead { ticket: Ticket(0) });
        let DiskEvent::Head { head, .. } = running.next() else { panic!("it is not answered") };
        head.unwrap().end
    };
    running.draft(A, 10);
    let sealed = Position { term: 2, index: 13, ..Position::default() };
    let rows = postcard::to_stdvec(&(sealed, "more")).unwrap().into();
    let piece = Piece { rows, ..Piece::empty(Cursor::END, Cursor::END, 13) };
    assert!(running.succeeds(A, CheckpointOp::Add { ticket: Ticket(0), piece }) && running.finish(A));
    assert_eq!(end(&running), Some(sealed));
    drop(running);

    let path = machine.data().join("checkpoints/0.checkpoint");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.iter_mut().rfind(|it| **it != 0).unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!(end(&machine.open().0), Some(Position { term: 1, ..sealed }));
}
