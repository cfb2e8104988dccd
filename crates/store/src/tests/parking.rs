//! A shard's entries that are parked keep their own files, and no others.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

/// Has the log go on for some twenty files.
fn go_on(running: &Running, indexes: std::ops::Range<u64>) {
    for index in indexes {
        running.write([entry(B, 1, index, 7_000)]);
        running.store.log(LogOp::Trim { shard: B, through: index - 1 });
    }
}

fn park(machine: &Machine) -> State {
    let (running, _) = machine.open();
    let mut written = State::default();
    for record in [meta(A, 1), meta(B, 1)].into_iter().chain((1..20).map(|index| entry(A, 1, index, 7_000))) {
        written.apply(std::slice::from_ref(&record));
        running.write([record]);
    }
    running.store.log(LogOp::Park { shard: A });
    go_on(&running, 1..200);
    written
}

fn assert_holds(machine: &Machine, written: &State) -> Running {
    assert!(machine.log_files().len() <= 12, "the log is kept: {:?}", machine.log_files());
    let (running, found) = machine.open();
    let mut entries = running.contents(&found).unwrap().entries;
    entries.retain(|(shard, _), _| *shard == A);
    assert!(entries == written.entries, "parked entries are lost");
    running
}

#[test]
fn parked_entries_outlast_restarts_and_can_be_replaced_and_parked_again() {
    let machine = Machine::new();
    let mut written = park(&machine);
    let running = assert_holds(&machine, &written);
    go_on(&running, 200..400);
    let records = [entry(A, 2, 18, 100)];
    written.apply(&records);
    running.write(records);
    running.store.log(LogOp::Park { shard: A });
    go_on(&running, 400..600);
    drop(running);

    let running = assert_holds(&machine, &written);
    running.write([Record::Clear(A)]);
    go_on(&running, 600..700);
    drop(running);
    assert!(machine.log_files().len() <= 4, "{:?}", machine.log_files());
    assert!(!machine.open().1.replicas.contains_key(&A));
}

#[test]
fn the_loss_of_any_parked_file_is_damage() {
    for file in 0..4 {
        let machine = Machine::new();
        park(&machine);
        fs::remove_file(&machine.log_files()[file]).unwrap();
        assert!(machine.open().1.replicas.is_empty() && machine.has_set_log_aside(), "a loss goes unnoticed");
    }
}

#[test]
fn a_clear_among_parked_entries_still_forgets_the_meta() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1), meta(B, 1), entry(B, 1, 1, 100), Record::Clear(A), entry(A, 1, 1, 100)]);
    running.store.log(LogOp::Park { shard: A });
    running.write([entry(B, 1, 2, 90_000)]);
    drop(running);
    assert!(!machine.open().1.replicas.contains_key(&A), "a cleared replica is back");
}

/// Parks a shard, writes to it, parks it again and trims it, while another goes on.
fn parking_ops() -> Vec<LogOp> {
    let write = |record| LogOp::Write { ticket: Ticket(0), records: vec![record] };
    let go_on = |index| [write(entry(B, 1, index, 20_000)), LogOp::Trim { shard: B, through: index - 1 }];
    let mut ops = vec![write(entry(A, 1, 1, 20_000)), write(entry(A, 1, 2, 20_000))];
    ops.extend([LogOp::Park { shard: A }].into_iter().chain((1..5).flat_map(go_on)));
    ops.extend([write(entry(A, 1, 3, 100)), LogOp::Park { shard: A }]);
    ops.extend((5..9).flat_map(go_on));
    ops.extend([write(entry(A, 1, 4, 100)), LogOp::Trim { shard: A, through: 3 }]);
    ops.extend((9..11).flat_map(go_on));
    ops
}

#[test]
fn a_disk_that_fills_and_dies_at_any_step_of_a_parking_loses_nothing() {
    for step in 0.. {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.write([meta(A, 1), meta(B, 1)]);
        let steps = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&steps);
        machine.break_disk(move |action, _| match counter.fetch_add(1, Ordering::SeqCst) {
            now if now >= step => std::panic::resume_unwind(Box::new(())),
            now if (4..=6).contains(&(step - now)) && action == Action::Write => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        });
        let mut confirmed = State::default();
        for op in parking_ops() {
            running.store.log(op.clone());
            match op {
                LogOp::Write { records, .. } => match running.events.recv_timeout(PATIENCE).unwrap() {
                    StoreEvent::Disk(_) => confirmed.apply(&records),
                    StoreEvent::Failed(_) => break,
                },
                LogOp::Trim { shard, through } => {
                    confirmed.entries.retain(|key, _| key.0 != shard || key.1 > through);
                }
                _ => {}
            }
        }
        drop(running);
        machine.mend_disk();
        let (running, found) = machine.open();
        assert_eq!(found.trust, Trust::Current, "at step {step}");
        let entries = running.contents(&found).unwrap().entries;
        assert!(confirmed.entries.iter().all(|(key, it)| entries.get(key) == Some(it)), "at step {step}");
        if steps.load(Ordering::SeqCst) <= step {
            break;
        }
    }
}
