//! A log that is set aside still shows the reign of each replica's last push, and never an entry that was not committed.

use embedps_protocol::disk::Origin;

use super::*;

fn at(term: u64, index: u64) -> Position {
    Position { term, index, ..Position::default() }
}

fn committed(commit: u64) -> Record {
    let Record::Meta(_, fresh) = meta(A, 1) else { unreachable!() };
    Record::Meta(A, Meta { commit, origin: Origin::Checkpoint(at(1, 1)), ..fresh })
}

fn election(term: u64, index: u64) -> Record {
    Record::Entry(A, Entry { position: at(term, index), command: Command::Noop, payload: Default::default() })
}

fn push(term: u64, index: u64) -> Record {
    Record::Entry(
        A,
        Entry { position: at(term, index), command: Command::KeepAll, payload: Default::default() },
    )
}

/// What each of two starts finds, if each write has a file of its own and some of those are lost.
fn proof_without(writes: &[Vec<Record>], lost: &[usize]) -> Option<Position> {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([map(1), committed(1)]);
    let mut files = Vec::new();
    for (records, index) in writes.iter().zip(1..) {
        running.write(records.clone());
        files.push(machine.log_files().pop().unwrap());
        running.write([entry(B, 1, index, FILE_BYTES as usize)]);
    }
    drop(running);
    lost.iter().for_each(|nth| fs::write(&files[*nth], "rubbish").unwrap());
    let [first, second] = [(); 2].map(|()| machine.open().1.traces);
    assert!(machine.has_set_log_aside() && first == second);
    first.into_values().next().map(|it| it.proof)
}

#[test]
fn each_sound_stretch_shows_its_pushes() {
    let writes = [
        vec![election(1, 1), push(1, 2)],
        vec![committed(2), push(1, 3)],
        vec![committed(3), push(1, 4)],
        vec![election(2, 5), push(2, 6)],
    ];
    assert_eq!(proof_without(&writes, &[0]), Some(at(2, 5)));
    assert_eq!(proof_without(&writes[..3], &[1]), Some(at(1, 3)));
    assert_eq!(proof_without(&writes, &[2, 3]), Some(at(1, 1)));
}

/// The second leader's entries take the place of the first one's, in a file that is lost.
#[test]
fn a_later_commit_says_nothing_of_entries_before_a_gap() {
    let writes = [
        vec![election(1, 1), push(1, 2)],
        vec![push(1, 3)],
        vec![election(2, 2), election(2, 3)],
        vec![committed(3)],
    ];
    assert_eq!(proof_without(&writes, &[0, 2]), None, "an entry passes for committed");
}
