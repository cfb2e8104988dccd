//! A full disk costs time. A failed sync ends the store, and nothing is confirmed that was not synced.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use super::*;

/// Fails every such step, and tells the receiver each time.
fn refuse(machine: &Machine, refused: Action, kind: ErrorKind) -> mpsc::Receiver<()> {
    let (sender, refusals) = mpsc::channel();
    machine.break_disk(move |action, _| {
        if action != refused {
            return Ok(());
        }
        let _ = sender.send(());
        Err(kind.into())
    });
    refusals
}

/// Waits for what is `wanted`, and fails at once if the `other` comes instead.
fn receive_before<T, U>(wanted: &mpsc::Receiver<T>, other: &mpsc::Receiver<U>, complaint: &str) -> T {
    let look = |_| {
        assert!(other.try_recv().is_err(), "{complaint}");
        wanted.recv_timeout(PATIENCE / 1000).ok()
    };
    (0..1000).find_map(look).expect("one of the two comes")
}

#[test]
fn a_write_waits_for_room_and_reads_go_on() {
    for (refused, bytes) in [(Action::Write, 100), (Action::Write, 90_000), (Action::Create, 90_000)] {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.write([meta(A, 1), entry(A, 1, 1, 100)]);
        let refusals = refuse(&machine, refused, ErrorKind::StorageFull);
        running.store.log(LogOp::Write { ticket: Ticket(1), records: vec![entry(A, 1, 2, bytes)] });
        running.store.log(LogOp::Read { shard: A, ticket: Ticket(2), from: 2, to: 2, max_bytes: 0 });
        (0..2).for_each(|_| refusals.recv_timeout(PATIENCE).unwrap());
        assert_eq!(running.read(A, 1, 1).unwrap().len(), 1);
        machine.mend_disk();
        assert!(matches!(running.next(), DiskEvent::Synced(Ticket(1))));
        assert!(
            matches!(running.next(), DiskEvent::Entries { entries: Ok(entries), .. } if entries.len() == 1)
        );
        drop(running);
        let (_running, found) = machine.open();
        assert_eq!((found.trust, found.replicas[&A].1.len()), (Trust::Current, 2));
    }
}

#[test]
fn a_trim_behind_a_waiting_write_makes_room_for_it() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1)]);
    (1..=4).for_each(|index| running.write([entry(A, 1, index, 30_000)]));
    let first_file = machine.log_files().remove(0);
    machine.break_disk(move |action, _| match action {
        Action::Create if first_file.exists() => Err(ErrorKind::QuotaExceeded.into()),
        _ => Ok(()),
    });
    running.store.log(LogOp::Write { ticket: Ticket(1), records: vec![entry(A, 1, 5, 30_000)] });
    running.store.log(LogOp::Trim { shard: A, through: 3 });
    assert!(matches!(running.next(), DiskEvent::Synced(Ticket(1))));
    drop(running);
    let (running, found) = machine.open();
    assert_eq!((found.trust, running.read(A, 4, 5).unwrap().len()), (Trust::Current, 2));
}

#[test]
fn a_store_on_a_full_disk_stops_and_refuses_to_start_without_harm() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1)]);
    let refusals = refuse(&machine, Action::Write, ErrorKind::StorageFull);
    running.store.log(LogOp::Write { ticket: Ticket(1), records: vec![meta(A, 2)] });
    refusals.recv_timeout(PATIENCE).unwrap();
    drop(running.store);
    assert!(running.events.recv().is_err());
    assert!(machine.try_open("node:1").err().unwrap().to_string().contains("make room"));
    machine.mend_disk();
    let (_running, found) = machine.open();
    assert_eq!((found.trust, found.replicas[&A].0.term), (Trust::Current, 1));
}

#[test]
fn a_failed_sync_is_not_tried_again_and_takes_the_mark_with_it() {
    for kind in [ErrorKind::Other, ErrorKind::StorageFull] {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.write([meta(A, 1)]);
        let refusals = refuse(&machine, Action::Sync, kind);
        running.store.log(LogOp::Write { ticket: Ticket(1), records: vec![meta(A, 2)] });
        refusals.recv_timeout(PATIENCE).unwrap();
        let event = receive_before(&running.events, &refusals, "a failed sync is tried again");
        assert!(matches!(event, StoreEvent::Failed(message) if message.contains("cannot sync")));
        machine.mend_disk();
        running.store.log(LogOp::Write { ticket: Ticket(2), records: vec![meta(A, 3)] });
        drop(running.store);
        assert_eq!((running.events.iter().count(), refusals.try_iter().count()), (0, 0));
        assert_eq!(machine.open().1.trust, Trust::Unproven);
    }
}

#[test]
fn writes_that_wait_share_one_sync_and_none_is_confirmed_before_it() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    let marks = image(&machine.marks());
    let (arrive, arrivals) = mpsc::channel();
    let (release, released) = mpsc::channel::<()>();
    let released = Mutex::new(released);
    machine.break_disk(move |action, _| {
        if action == Action::Sync {
            arrive.send(()).unwrap();
            let _ = released.lock().unwrap().recv();
        }
        Ok(())
    });
    let write = |index| LogOp::Write { ticket: Ticket(index), records: vec![entry(A, 1, index, 100)] };
    running.store.log(write(1));
    receive_before(&arrivals, &running.events, "a write is answered with no sync");
    (2..=20).for_each(|index| running.store.log(write(index)));
    assert!(running.events.try_recv().is_err() && image(&machine.marks()) == marks);
    drop(release);
    (1..=20)
        .for_each(|index| assert!(matches!(running.next(), DiskEvent::Synced(ticket) if ticket.0 == index)));
    assert_eq!(arrivals.try_iter().count(), 1);
}

#[test]
fn a_disk_that_fails_at_any_step_loses_nothing_that_was_confirmed() {
    for step in 0.. {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.write([meta(A, 1)]);
        let (steps, reached) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
        let flag = Arc::clone(&reached);
        machine.break_disk(move |_, _| {
            if steps.fetch_add(1, Ordering::SeqCst) < step {
                return Ok(());
            }
            flag.store(true, Ordering::SeqCst);
            // A panic leaves the mark alone, as the death of the process does.
            std::panic::resume_unwind(Box::new(()))
        });
        let confirmed = (1..=8).take_while(|&index| {
            running
                .store
                .log(LogOp::Write { ticket: Ticket(index), records: vec![entry(A, 1, index, 12_000)] });
            running.store.log(LogOp::Trim { shard: A, through: index.saturating_sub(2) });
            matches!(running.events.recv_timeout(PATIENCE).unwrap(), StoreEvent::Disk(_))
        });
        let confirmed = confirmed.count() as u64;
        drop(running);
        machine.mend_disk();
        let (running, found) = machine.open();
        assert_eq!(found.trust, Trust::Current, "at step {step}");
        assert_eq!(running.read(A, confirmed, confirmed).unwrap().len(), usize::from(confirmed > 0));
        if !reached.load(Ordering::SeqCst) {
            break;
        }
    }
}

#[test]
fn a_lack_of_descriptors_costs_only_time() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1), entry(A, 1, 1, 100)]);
    let steps = AtomicUsize::new(0);
    machine.break_disk(move |action, _| {
        let opens = matches!(action, Action::Create | Action::Read);
        let fails = opens && steps.fetch_add(1, Ordering::Relaxed).is_multiple_of(2);
        if fails { Err(rustix::io::Errno::MFILE.into()) } else { Ok(()) }
    });
    running.write([entry(A, 1, 2, 90_000)]);
    assert_eq!(running.read(A, 1, 2).unwrap().len(), 2);
}
