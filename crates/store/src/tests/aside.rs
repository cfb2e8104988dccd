//! What is set aside stays as it was, whatever the log and the checkpoints go on to do.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicUsize, Ordering};

use embedps_protocol::disk::{Aside, AsideId, AsideOp};

use super::checkpoints::{head, piece};
use super::*;

const ID: AsideId = AsideId(0xC0FFEE);

/// Gives shard A a checkpoint, and entries over several files, between those of shard B.
fn fill(running: &Running) -> Vec<Entry> {
    running.draft(A, 2);
    assert!(running.finish(A));
    running.write([meta(A, 1), meta(B, 1)]);
    (1..20).for_each(|index| running.write([entry(A, 1, index, 7_000), entry(B, 1, index, 100)]));
    running.write([entry(A, 2, 18, 100)]);
    running.read(A, 1, u64::MAX).unwrap()
}

fn keep(running: &Running) -> Option<Box<Aside>> {
    running.store.log(LogOp::Aside(AsideOp::Keep { shard: A, id: ID, with_log: true }));
    let DiskEvent::SetAside { kept, .. } = running.next() else { panic!("it is not answered") };
    kept
}

fn assert_is_whole(running: &Running, kept: &Aside, entries: &[Entry]) {
    let outlines =
        Vec::from_iter(entries.iter().map(|it| Entry { payload: Default::default(), ..it.clone() }));
    let head = head(2).ending_with(Some(&piece(2, 3)));
    assert_eq!((&kept.head, kept.record.as_ref().map(|it| &it.1)), (&Some(head), Some(&outlines)));
    let (shard, id, ticket) = (A, ID, Ticket(0));
    running.store.log(LogOp::Aside(AsideOp::ReadEntries {
        shard,
        id,
        ticket,
        from: 1,
        to: 99,
        max_bytes: usize::MAX,
    }));
    assert!(matches!(running.next(), DiskEvent::Entries { entries: Ok(read), .. } if read == entries));
    for number in 0..4 {
        running.store.log(LogOp::Aside(AsideOp::ReadPiece { shard, id, ticket, number }));
        assert!(
            matches!(running.next(), DiskEvent::Piece { piece: Ok(read), .. } if read == piece(2, number))
        );
    }
}

#[test]
fn files_that_are_set_aside_are_never_reused() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    let entries = fill(&running);
    assert_is_whole(&running, &keep(&running).unwrap(), &entries);
    running.write([Record::Clear(A)]);
    for index in 20..100 {
        running.write([entry(B, 1, index, 7_000)]);
        running.store.log(LogOp::Trim { shard: B, through: index - 1 });
    }
    for index in 3..6 {
        running.draft(A, index);
        assert!(running.finish(A));
    }
    drop(running);

    let (running, found) = machine.open();
    assert_is_whole(&running, &found.aside[&ID], &entries);
    running.store.log(LogOp::Aside(AsideOp::Erase(ID)));
    drop(running);
    assert!(machine.open().1.aside.is_empty() && image(&machine.data().join("aside")).is_empty());
}

#[test]
fn a_failure_at_any_step_sets_all_aside_or_nothing() {
    for sound_steps in 0.. {
        let machine = Machine::new();
        let (running, _) = machine.open();
        let (entries, steps) = (fill(&running), AtomicUsize::new(0));
        machine.break_disk(move |action, path| {
            let counts = action != Action::Read && path.iter().any(|it| it == "aside");
            let fails = counts && steps.fetch_add(1, Ordering::Relaxed) >= sound_steps;
            if fails { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        });
        let is_confirmed = keep(&running).is_some_and(|it| !it.is_unreadable);
        machine.mend_disk();
        assert_eq!(running.read(A, 1, u64::MAX).unwrap(), entries);
        drop(running);

        let (running, found) = machine.open();
        found.aside.values().for_each(|kept| assert_is_whole(&running, kept, &entries));
        if is_confirmed {
            return assert!(sound_steps > 5 && found.aside.len() == 1);
        }
    }
}

#[test]
fn a_checkpoint_whose_head_is_damaged_counts_as_unreadable() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    fill(&running);
    let path = machine.data().join("checkpoints/0.checkpoint");
    let mut bytes = fs::read(&path).unwrap();
    bytes[40] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(keep(&running).is_some_and(|it| it.head.is_none() && it.is_unreadable));
}
