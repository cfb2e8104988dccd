//! A shard has its old checkpoint or its new one, and a piece comes back as written or as damage.

use std::io::ErrorKind;

use embedps_protocol::disk::{CheckpointHead, CheckpointOp};
use embedps_table::{Cursor, Piece};

use super::*;

const PIECE_BYTES: [usize; 4] = [10_000, 0, 4_050, 700];

fn head(index: u64) -> CheckpointHead {
    CheckpointHead {
        replica: ReplicaId(7),
        position: Position { term: 1, index, ..Position::default() },
        state: noise(index, 300),
    }
}

fn piece(index: u64, number: u64) -> Piece {
    let rows = noise(index << 8 | number, PIECE_BYTES[number as usize]);
    Piece { from: Cursor::START, to: Cursor::END, stamp: index + number, table: None, rows }
}

impl Running {
    fn succeeds(&self, shard: ShardId, op: CheckpointOp) -> bool {
        self.store.checkpoint(shard, op);
        matches!(self.next(), DiskEvent::Written { ok: true, .. })
    }

    fn add(&self, shard: ShardId, index: u64, number: u64) -> bool {
        self.succeeds(shard, CheckpointOp::Add { ticket: Ticket(0), piece: piece(index, number) })
    }

    fn draft(&self, shard: ShardId, index: u64) {
        self.store.checkpoint(shard, CheckpointOp::Begin(head(index)));
        assert!((0..4).all(|number| self.add(shard, index, number)));
    }

    fn finish(&self, shard: ShardId) -> bool {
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
        let sound_pieces =
            (0..4).filter_map(|n| running.piece(A, n).ok().inspect(|read| assert_eq!(*read, piece(10, n))));
        assert!(sound_pieces.count() < 4 || at < 4096, "byte {at}");
    }
    fs::write(path.with_file_name("1.checkpoint"), sound).unwrap();
    assert!(!machine.open().1.checkpoints.contains_key(&B));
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
