//! Without faults, the log behaves like a few maps in memory, through restarts and recycled files.

use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Change {
    Map,
    Meta(ShardId),
    /// Replaces this many of the last entries.
    Entry(ShardId, u64, usize),
    Clear(ShardId),
}

#[derive(Clone, Debug)]
enum Step {
    Write(Vec<Change>),
    /// Keeps this many of the last entries.
    Trim(ShardId, u64),
    /// Starts this far from the end.
    Read(ShardId, u64, u64),
    Park(ShardId),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let shard = || prop::sample::select(vec![A, B, ShardId::CATALOG]);
    let bytes = prop_oneof![2 => Just(0), 10 => 1..9_000_usize, 1 => 60_000..150_000_usize];
    let change = prop_oneof![
        1 => Just(Change::Map),
        3 => shard().prop_map(Change::Meta),
        20 => (shard(), prop_oneof![5 => Just(0), 1 => 1..4_u64], bytes).prop_map(|(s, n, b)| Change::Entry(s, n, b)),
        1 => shard().prop_map(Change::Clear),
    ];
    prop_oneof![
        8 => prop::collection::vec(change, 0..5).prop_map(Step::Write),
        5 => (shard(), 0..3_u64).prop_map(|(shard, kept)| Step::Trim(shard, kept)),
        3 => (shard(), 0..6_u64, 0..6_u64).prop_map(|(shard, back, count)| Step::Read(shard, back, count)),
        2 => shard().prop_map(Step::Park),
        1 => Just(Step::Restart),
    ]
}

#[derive(Default)]
struct Model {
    /// As if nothing were ever trimmed.
    written: State,
    /// Only what has not been trimmed.
    live: State,
    clock: u64,
}

impl Model {
    fn next_index(&self, shard: ShardId) -> u64 {
        self.written.entries.range((shard, 0)..=(shard, u64::MAX)).last().map_or(100, |(key, _)| key.1 + 1)
    }

    fn record(&mut self, change: &Change) -> Record {
        self.clock += 1;
        let record = match *change {
            Change::Map => map(self.clock),
            Change::Meta(shard) => meta(shard, self.clock),
            Change::Entry(shard, back, bytes) => {
                entry(shard, self.clock, self.next_index(shard).saturating_sub(back), bytes)
            }
            Change::Clear(shard) => Record::Clear(shard),
        };
        self.written.apply(std::slice::from_ref(&record));
        self.live.apply(std::slice::from_ref(&record));
        record
    }

    /// Trimmed entries may come back, but only as they were written.
    fn check_restart(&mut self, found: State) {
        for state in [&mut self.written, &mut self.live] {
            state.entries.retain(|key, _| state.metas.contains_key(&key.0));
        }
        assert_eq!((&found.map, &found.metas), (&self.written.map, &self.written.metas));
        assert!(self.live.entries.keys().all(|key| found.entries.contains_key(key)));
        assert!(found.entries.iter().all(|(key, entry)| self.written.entries.get(key) == Some(entry)));
        self.live = found;
    }
}

/// Sends the steps without waiting, so that they share batches, and then checks the answers.
fn play(running: &Running, model: &mut Model, steps: &[Step]) {
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    for (ticket, step) in (0..).map(Ticket).zip(steps) {
        running.store.log(match *step {
            Step::Write(ref changes) => {
                writes.push(ticket);
                LogOp::Write { ticket, records: changes.iter().map(|change| model.record(change)).collect() }
            }
            Step::Trim(shard, kept) => {
                let through = model.next_index(shard).saturating_sub(1 + kept);
                model.live.entries.retain(|key, _| key.0 != shard || key.1 > through);
                LogOp::Trim { shard, through }
            }
            Step::Read(shard, back, count) => {
                let from = model.next_index(shard).saturating_sub(back);
                let entries =
                    (from..=from + count).map_while(|index| model.live.entries.get(&(shard, index)));
                reads.push((ticket, Vec::from_iter(entries.cloned())));
                LogOp::Read { shard, ticket, from, to: from + count, max_bytes: usize::MAX }
            }
            Step::Park(shard) => LogOp::Park { shard },
            Step::Restart => unreachable!(),
        });
    }
    while !(writes.is_empty() && reads.is_empty()) {
        match running.next() {
            DiskEvent::Synced(ticket) => assert_eq!(ticket, writes.remove(0)),
            DiskEvent::Entries { ticket, entries, .. } => {
                assert_eq!((ticket, entries.unwrap()), reads.remove(0))
            }
            event => panic!("{event:?}"),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_log_agrees_with_its_model(steps in prop::collection::vec(step(), 1..150), burst in 1..8_usize) {
        let (machine, mut model) = (Machine::new(), Model::default());
        let (mut running, _) = machine.open();
        for life in steps.split(|step| matches!(step, Step::Restart)) {
            life.chunks(burst).for_each(|steps| play(&running, &mut model, steps));
            drop(running);
            let found;
            (running, found) = machine.open();
            assert_eq!(found.trust, Trust::Current);
            model.check_restart(running.contents(&found).unwrap());
        }
    }
}

#[test]
fn a_trimmed_log_goes_round_in_a_few_files_and_keeps_old_metas() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([map(3), meta(A, 1), meta(B, 2)]);
    for index in 1..200 {
        running.write([entry(A, 1, index, 7_000)]);
        running.store.log(LogOp::Trim { shard: A, through: index - 1 });
    }
    drop(running);
    assert!(machine.log_files().len() <= 4, "{:?}", machine.log_files());
    let (_running, found) = machine.open();
    assert_eq!((found.map.unwrap().version, found.replicas[&B].0.term), (3, 2));
    assert_eq!(found.replicas[&A].1.last().unwrap().position.index, 199);
    assert!((7_000..3 * FILE_BYTES).contains(&found.log_bytes));
}

#[test]
fn a_read_stops_at_its_size_and_a_huge_entry_comes_back_whole() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    let records =
        [entry(A, 1, 1, 9 << 20), entry(A, 1, 2, 1_000), entry(A, 1, 3, 1_000), entry(A, 1, 4, 1_000)];
    running.write(records.clone());
    for (from, max_bytes, expected) in [(1, 0, &records[..1]), (2, 1_500, &records[1..3])] {
        running.store.log(LogOp::Read { shard: A, ticket: Ticket(1), from, to: 4, max_bytes });
        let DiskEvent::Entries { entries: Ok(entries), .. } = running.next() else { panic!() };
        assert!(entries.into_iter().map(|entry| Record::Entry(A, entry)).eq(expected.iter().cloned()));
    }
}

#[test]
fn gradients_take_less_room_and_come_back_whole_from_batches_of_any_size() {
    let gradients = |index: u64, bytes: usize| {
        let float = |at: u64| (embedps_table::mix(index << 32 | at) >> 40) as f32 / 1e7 - 0.8;
        let payload = (0..).map(float).flat_map(f32::to_le_bytes).take(bytes).collect();
        let position = Position { term: 1, index, ..Position::default() };
        Record::Entry(A, Entry { position, command: Command::Noop, payload })
    };
    let (machine, mut state, mut index) = (Machine::new(), State::default(), 0);
    let mut write = |sizes: &[usize]| {
        let records = sizes.iter().map(|bytes| {
            index += 1;
            gradients(index, *bytes)
        });
        let records = Vec::from_iter(records.chain([meta(A, 1)]));
        machine.open().0.write(records.clone());
        state.apply(&records);
        let (running, found) = machine.open();
        assert!(running.contents(&found).unwrap() == state, "after {sizes:?}");
        found.log_bytes
    };
    assert!(write(&[350_001, 0, 7, 2_000_000]) < 2_350_000 * 9 / 10);
    write(&[100_000]);
    // The second has no room to be packed in, and so the third is not packed either.
    write(&[300_000, 17 << 20, 5_000]);
}

#[test]
fn entries_of_any_size_go_through_small_buffers_and_come_back_whole() {
    let (machine, mut state) = (Machine { buffer_bytes: Some(10_000), ..Machine::new() }, State::default());
    let sizes = [5, 9_000, 1 << 20, 7, (3 << 20) + 1, 1 << 20, 200_000, 0];
    let records = (1..).zip(sizes).map(|(index, bytes)| entry(A, 1, index, bytes));
    let records = Vec::from_iter(records.chain([meta(A, 1)]));
    machine.open().0.write(records.clone());
    state.apply(&records);
    let (running, found) = machine.open();
    assert!(running.contents(&found).unwrap() == state);
}
