//! A large deletion is applied in another way than small ones, and must do just what they would.

use embedps_table::batch::{Action, Page, packed_deletion};
use embedps_table::*;
use proptest::collection::vec;
use proptest::prelude::*;

const SEED: u64 = 7;
const TABLES: [TableId; 2] = [TableId(1), TableId(2)];
/// The most that are deleted in the usual way.
const SORTED_IDS: usize = 16 << 10;

/// What it does, to which table, to how many IDs, and below what they are. That may force repeats.
type Section = (Action, usize, usize, u64);

#[derive(Clone, Debug)]
enum Step {
    Push(Vec<Section>),
    Second,
    Freeze,
    /// The rows of the first table before this hash have been read.
    Thaw(u32),
    Cut(usize),
    Replay(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let action = prop_oneof![4 => Just(Action::Update), 1 => Just(Action::Assign), 4 => Just(Action::Delete), 1 => Just(Action::Keep)];
    let ids = prop_oneof![0..50usize, SORTED_IDS..SORTED_IDS + 2, SORTED_IDS..3 * SORTED_IDS];
    let section = (action, 0..2usize, ids, prop_oneof![1..100u64, 1..50_000u64, 1..200_000u64]);
    let step = prop_oneof![
        6 => vec(section, 1..4).prop_map(Step::Push),
        1 => Just(Step::Second),
        1 => Just(Step::Freeze),
        1 => any::<u32>().prop_map(Step::Thaw),
        3 => (0..200_000usize).prop_map(Step::Cut),
        2 => (0..4usize).prop_map(Step::Replay),
    ];
    vec(step, 0..20)
}

fn batch(index: u64, sections: &[Section], most_deleted: usize, is_packed: bool) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (at, &(action, table, count, below)) in (0..).zip(sections) {
        let ids = Vec::from_iter((0..count as u64).map(|n| mix(index << 40 | at << 32 | n) % below));
        let dim = u32::from(matches!(action, Action::Update | Action::Assign));
        for ids in ids.chunks(if action == Action::Delete { most_deleted } else { usize::MAX }) {
            if action == Action::Delete && ids.len() > SORTED_IDS && is_packed {
                bytes.extend(packed_deletion(TABLES[table], ids.iter().copied()));
                continue;
            }
            bytes.extend(action.header(TABLES[table], dim, ids.len() as u32));
            bytes.extend(ids.iter().flat_map(|id| id.to_le_bytes()));
            bytes.extend((index as f32).to_le_bytes().repeat(ids.len() * dim as usize));
        }
    }
    bytes
}

fn digests(rows: &Rows) -> Vec<Digest> {
    let next = |last: &Digest| (last.to != Cursor::END).then(|| rows.digest(last.to));
    std::iter::successors(Some(rows.digest(Cursor::START)), next).collect()
}

/// The IDs of a cut from there on, each with its weight and state.
fn frozen(rows: &Rows, index: u64, from: Cursor) -> Vec<([u8; 8], Vec<[u8; 4]>)> {
    let (mut all, mut next) = (Vec::new(), Some(from.hash));
    while let Some(hash) = next {
        let bytes =
            rows.scan_frozen(index, Cursor { hash, ..from }, 1 << 20).and_then(PageDraft::finish).unwrap();
        let Page { rows, next_hash, .. } = Page::parse(&bytes).unwrap();
        all.extend(rows.ids.iter().copied().zip(rows.values.chunks(rows.dim as usize).map(Vec::from)));
        next = next_hash;
    }
    all.sort();
    all
}

/// Feeds it the step at `index` in the log. The stripes are visited from the last to the first.
fn feed(rows: &mut Rows, log: &[Step], index: usize, most_deleted: usize, is_packed: bool) {
    match &log[index - 1] {
        Step::Push(sections) => {
            let pass = rows.begin_apply(index as u64, batch(index as u64, sections, most_deleted, is_packed));
            while let Some(stripe) = pass.unvisited().checked_ilog2() {
                pass.visit(stripe as usize);
            }
        }
        _ => {
            let age_s = log[..index].iter().filter(|step| matches!(step, Step::Second)).count() as u32;
            rows.sweep(index as u64, &Sweep { age_s, part: 0, parts: 1 });
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10))]

    #[test]
    fn rows_counts_cuts_changes_and_copies_are_as_after_small_deletions(
        (pushes, expire_after_s) in (proptest::option::of(2..4u8), proptest::option::of(1..3u32)),
        stripings in vec((1..17usize, 0..60_000usize), 2),
        steps in steps(),
        is_packed in any::<bool>(),
    ) {
        let admission = pushes.map(|pushes| Admission { pushes, candidates: *Admission::CANDIDATES.start() });
        let plain = TableSpec::new(1, Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 }, Init::Zeros, 0);
        let spec = TableSpec { admission, expire_after_s, ..plain };
        let tables = TableSet { version: 2, tables: TABLES.map(|id| Table::new(id, id.0.to_string(), spec)).into() };
        // The first two are divided alike, since the order within a page of changes depends on that.
        let [mut small, mut large, mut copy] = [0, 1, 2].map(|at| {
            let (stripes, min_rows) = stripings[at / 2];
            let mut rows = [Rows::new, Rows::new, Rows::hollow][at](SEED).striped(Striping { stripes, min_rows });
            rows.set_tables(&tables);
            rows.limit_changes(usize::MAX);
            rows
        });
        let (table, wire) = (TABLES[0], Wire::default());
        let mut query = ChangeQuery { table, after: None, wire, max_bytes: 1 << 20, to_check: Default::default() };
        let (mut log, mut fed, mut from, mut cuts) = (Vec::new(), 0, Cursor::START, Vec::new());
        let fill = Step::Push(vec![(Action::Assign, 0, 30_000, 50_000), (Action::Update, 1, 9000, 9000)]);
        let end = [Step::Cut(1 << 30), Step::Cut(1 << 30), Step::Cut(1 << 30), Step::Replay(usize::MAX)];
        for step in [fill, Step::Freeze].into_iter().chain(steps).chain(end) {
            let index = log.len() as u64;
            match step {
                Step::Push(_) | Step::Second => {
                    log.push(step);
                    feed(&mut small, &log, log.len(), SORTED_IDS, false);
                    feed(&mut large, &log, log.len(), usize::MAX, is_packed);
                    prop_assert_eq!(digests(&large), digests(&small));
                    let page = small.changes(&query, index + 1).unwrap();
                    prop_assert!(large.changes(&query, index + 1).as_ref() == Some(&page), "the changes differ");
                    query.after = Some(page.next);
                }
                Step::Freeze if cuts.iter().all(|(at, _)| *at != index) => {
                    [&mut small, &mut large].into_iter().for_each(|rows| rows.freeze(index, &TABLES, Spools::default().open()));
                    cuts.push((index, 0));
                }
                Step::Thaw(hash) => {
                    let (index, from_hash) = cuts.last_mut().unwrap();
                    *from_hash = hash.max(*from_hash);
                    [&mut small, &mut large].into_iter().for_each(|rows| rows.thaw(*index, Cursor { table, hash: *from_hash }));
                }
                Step::Cut(max_bytes) if from != Cursor::END => {
                    let piece = large.cut(from, index, max_bytes);
                    copy.install(&piece).unwrap();
                    from = piece.to;
                }
                Step::Replay(most) => {
                    for _ in (fed..log.len()).take(most) {
                        fed += 1;
                        feed(&mut copy, &log, fed, usize::MAX, is_packed);
                    }
                }
                _ => {}
            }
        }
        prop_assert_eq!(digests(&copy), digests(&small));
        for (index, hash) in cuts {
            for from in [Cursor { table, hash }, Cursor { table: TABLES[1], hash: 0 }] {
                prop_assert!(frozen(&large, index, from) == frozen(&small, index, from), "a cut differs");
            }
        }
    }
}
