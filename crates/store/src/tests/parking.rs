//! A shard's entries that are parked keep their own files, and no others.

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
