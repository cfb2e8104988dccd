//! Admission, expiry, assignment and deletion: against a plain model, while being copied, and in memory.

mod eviction;
mod hit_rates;
mod shrinking;
mod snapshots;
mod splits;

use std::collections::BTreeMap;

use embedps_table::batch::{Action, Page};
use embedps_table::*;
use proptest::collection::vec;
use proptest::prelude::*;

const SEED: u64 = 7;
const TABLE: TableId = TableId(1);
const PLAIN: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
const CANDIDATES: u32 = *Admission::CANDIDATES.start();

fn tables(spec: TableSpec) -> TableSet {
    TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] }
}

fn shard(spec: TableSpec) -> Rows {
    let mut rows = Rows::new(SEED);
    rows.set_tables(&tables(spec));
    rows
}

fn section(action: Action, ids: impl IntoIterator<Item = u64>, row: &[f32]) -> Vec<u8> {
    let ids: Vec<_> = ids.into_iter().map(u64::to_le_bytes).collect();
    let values: Vec<_> = row.iter().flat_map(|value| value.to_le_bytes()).collect();
    [&action.header(TABLE, row.len() as u32, ids.len() as u32), ids.as_flattened(), &values.repeat(ids.len())]
        .concat()
}

fn act(action: Action, ids: impl IntoIterator<Item = u64>) -> Vec<u8> {
    section(action, ids, [&[-1.0][..], &[100.0], &[], &[]][action as usize])
}

/// The first weight of every row, by a scan.
fn contents(rows: &Rows) -> BTreeMap<u64, f32> {
    read(|from| rows.scan(from, 9000))
}

fn read(page: impl Fn(Cursor) -> bytes::Bytes) -> BTreeMap<u64, f32> {
    let (mut contents, mut next) = (BTreeMap::new(), Some(0));
    while let Some(hash) = next {
        let bytes = page(Cursor { table: TABLE, hash });
        let Page { rows, next_hash, .. } = Page::parse(&bytes).unwrap();
        for (id, row) in rows.ids.iter().zip(rows.values.chunks(rows.dim as usize)) {
            assert_eq!(contents.insert(u64::from_le_bytes(*id), f32::from_le_bytes(row[0])), None);
        }
        next = next_hash;
    }
    contents
}

fn digests(rows: &Rows) -> Vec<Digest> {
    let next = |last: &Digest| (last.to != Cursor::END).then(|| rows.digest(last.to));
    std::iter::successors(Some(rows.digest(Cursor::START)), next).collect()
}

#[derive(Clone, Debug)]
enum Step {
    /// The first ID, and how many.
    Act(Action, u64, u64),
    /// A second passes, and is swept in this many parts.
    Second(u8),
    Cut(usize),
    Replay(usize),
}

enum Entry {
    Batch(Vec<u8>),
    Sweep(Sweep),
}

impl Entry {
    fn feed(&self, index: usize, rows: &mut Rows) {
        match self {
            Self::Batch(batch) => rows.apply(index as u64, batch),
            Self::Sweep(sweep) => rows.sweep(index as u64, sweep),
        }
    }
}

/// A shard, its log, and what it should hold if no count is ever pushed out.
struct Source {
    spec: TableSpec,
    rows: Rows,
    log: Vec<Entry>,
    age_s: u32,
    /// The weight, and the age at the last push.
    model: BTreeMap<u64, (f32, u32)>,
    counts: BTreeMap<u64, u8>,
}

impl Source {
    fn take(&mut self, step: &Step) {
        match *step {
            Step::Act(action, first, count) => {
                // The first is repeated.
                let ids = (first..first + count).chain([first]);
                self.write(Entry::Batch(act(action, ids.clone())));
                ids.for_each(|id| self.act(action, id));
            }
            Step::Second(parts) => {
                let age_s = self.age_s + 1;
                (0..parts).for_each(|part| self.write(Entry::Sweep(Sweep { age_s, part, parts })));
                let after_s = self.spec.expire_after_s.unwrap_or(u32::MAX);
                self.model.retain(|_, (_, pushed_at_s)| age_s - *pushed_at_s <= after_s);
                self.age_s = age_s;
            }
            Step::Cut(_) | Step::Replay(_) => {}
        }
    }

    fn act(&mut self, action: Action, id: u64) {
        if action == Action::Keep {
            self.model.entry(id).and_modify(|(_, pushed_at_s)| *pushed_at_s = self.age_s);
            return;
        }
        let (count, row) = (self.counts.remove(&id).unwrap_or(0) + 1, self.model.remove(&id));
        let weight = match (action, row) {
            (Action::Delete | Action::Keep | Action::Count, _) => return,
            (Action::Assign, _) => 100.0,
            (Action::Update, Some((weight, _))) => weight + 1.0,
            (Action::Update, None) if self.spec.admission.is_none_or(|rule| count == rule.pushes) => 1.0,
            (Action::Update, None) => {
                self.counts.insert(id, count);
                return;
            }
        };
        self.model.insert(id, (weight, self.age_s));
    }

    fn write(&mut self, entry: Entry) {
        entry.feed(self.log.len() + 1, &mut self.rows);
        self.log.push(entry);
    }
}

fn steps(most_ids: u64) -> impl Strategy<Value = Vec<Step>> {
    let action = prop_oneof![5 => Just(Action::Update), 1 => Just(Action::Assign), 2 => Just(Action::Delete), 1 => Just(Action::Keep)];
    let step = prop_oneof![
        6 => (action, 0..most_ids / 2, prop_oneof![0..50u64, 0..most_ids / 2]).prop_map(|(a, b, c)| Step::Act(a, b, c)),
        2 => (1..4u8).prop_map(Step::Second),
        3 => (0..9000usize).prop_map(Step::Cut),
        2 => (0..6usize).prop_map(Step::Replay),
    ];
    vec(step, 0..40)
}

/// Takes the steps, and checks that a copy made during the later ones ends up equal.
fn copy_under_writes(spec: TableSpec, before: &[Step], during: Vec<Step>) -> Source {
    let (model, counts) = Default::default();
    let mut source = Source { spec, rows: shard(spec), log: Vec::new(), age_s: 0, model, counts };
    before.iter().for_each(|step| source.take(step));
    let striping = Striping { stripes: 8, min_rows: 300 };
    let (mut copy, mut from, mut fed) =
        (Rows::hollow(SEED).striped(striping), Cursor::START, source.log.len());
    copy.set_tables(&tables(spec));
    copy.set_age(source.age_s);
    let last_cuts = std::iter::repeat_n(Step::Cut(1 << 30), 8);
    for step in during.into_iter().chain(last_cuts).chain([Step::Replay(usize::MAX)]) {
        source.take(&step);
        match step {
            Step::Cut(max_bytes) if from != Cursor::END => {
                let piece = source.rows.cut(from, source.log.len() as u64, max_bytes);
                copy.install(&piece).unwrap();
                from = piece.to;
            }
            Step::Replay(most) => {
                for entry in source.log[fed..].iter().take(most) {
                    fed += 1;
                    entry.feed(fed, &mut copy);
                }
            }
            _ => {}
        }
    }
    assert_eq!(digests(&copy), digests(&source.rows));
    assert_eq!(copy.usage()[0].1.tally, source.rows.usage()[0].1.tally);
    source
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn rows_come_and_go_as_the_model_says_in_a_copy_too(
        (pushes, expire_after_s) in (proptest::option::of(2..4u8), proptest::option::of(1..4u32)),
        (before, during) in (steps(8000), steps(8000)),
    ) {
        let admission = pushes.map(|pushes| Admission { pushes, candidates: 16 * CANDIDATES });
        let source = copy_under_writes(TableSpec { admission, expire_after_s, ..PLAIN }, &before, during);
        let expected: BTreeMap<_, _> = source.model.iter().map(|(id, (weight, _))| (*id, *weight)).collect();
        prop_assert!(contents(&source.rows) == expected);
    }

    #[test]
    fn a_copy_forgets_the_same_counts_when_there_are_too_many(before in steps(60_000), during in steps(60_000)) {
        let (optimizer, admission) = (
            Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
            Some(Admission { pushes: 2, candidates: CANDIDATES }),
        );
        copy_under_writes(TableSpec { optimizer, admission, expire_after_s: Some(2), ..PLAIN }, &before, during);
    }
}

#[test]
fn an_endless_stream_of_new_ids_takes_no_memory_and_keeps_no_frequent_id_out() {
    let mut rows =
        shard(TableSpec { admission: Some(Admission { pushes: 200, candidates: CANDIDATES }), ..PLAIN });
    let before = (rows.memory_bytes(), digests(&rows));
    for step in 1..=200 {
        assert_eq!((rows.memory_bytes(), rows.row_counts()), (before.0, vec![(TABLE, 0)]));
        rows.apply(step, &section(Action::Update, (step * 1000..step * 1000 + 1000).chain([5]), &[-1.0]));
        assert_ne!(digests(&rows), before.1);
    }
    assert_eq!(contents(&rows), [(5, 1.0)].into());
}

#[test]
fn a_row_outlives_its_time_and_is_gone_one_pass_later() {
    let mut rows = shard(TableSpec { expire_after_s: Some(80), ..PLAIN });
    rows.apply(0, &section(Action::Update, 0..5000, &[-1.0]));
    for age_s in 1..=90 {
        (0..3).for_each(|part| rows.sweep(age_s.into(), &Sweep { age_s, part, parts: 3 }));
        let (left, expected) = (rows.row_counts()[0].1, 500 * u64::from(90 - age_s.max(80)));
        assert!(
            left.abs_diff(expected) <= if age_s <= 80 || age_s == 90 { 0 } else { 200 },
            "{left} at {age_s}"
        );
    }
}

/// Only Linux tells.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    line.trim_end_matches("kB").trim().parse().ok().map(|kb: u64| kb << 10)
}

#[test]
fn deleted_rows_give_their_memory_back() {
    const ROWS: u64 = 600_000;
    // The other tests' threads would add to what the process holds.
    if !std::env::args().any(|it| it == "--exact") {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let output = alone.args(["--exact", "deleted_rows_give_their_memory_back"]).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(text.contains("ok. 1 passed"), "{text}");
    }
    let mut rows = shard(TableSpec { dim: 64, ..PLAIN });
    for round in 0..2 {
        for first in (round * ROWS..(round + 1) * ROWS).step_by(1000) {
            rows.apply(1, &section(Action::Assign, first..first + 1000, &[first as f32; 64]));
        }
        let (full, resident) = (rows.memory_bytes(), resident_bytes());
        assert!(full < 305 * ROWS, "{full}");
        // Those that stay lie all over the memory.
        for first in (round * ROWS..(round + 1) * ROWS).step_by(1000) {
            rows.apply(1, &section(Action::Delete, first + 10..first + 1000, &[]));
        }
        assert!(rows.memory_bytes() < full / 30, "{} of {full}", rows.memory_bytes());
        assert!(resident.zip(resident_bytes()).is_none_or(|(before, after)| after + full / 2 < before));
        let kept =
            (0..(round + 1) * ROWS).filter(|id| id % 1000 < 10).map(|id| (id, (id - id % 1000) as f32));
        assert!(contents(&rows) == kept.collect());
    }
}
