//! A reader that follows a shard's changes ends with its rows, whichever replica it asks and however little they keep.

use std::collections::BTreeMap;

use embedps_table::batch::{Action, Page};
use embedps_table::*;
use proptest::collection::vec;
use proptest::prelude::*;

const TABLE: TableId = TableId(1);
const OTHER: TableId = TableId(2);
const SPEC: TableSpec =
    TableSpec { expire_after_s: Some(1), ..TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };

fn shard(striping: Striping, max_bytes: usize) -> Rows {
    let mut rows = Rows::new(7).striped(striping);
    let tables = [TABLE, OTHER].map(|id| Table::new(id, id.0.to_string(), SPEC));
    rows.set_tables(&TableSet { version: 2, tables: tables.into() });
    rows.limit_changes(max_bytes);
    rows
}

fn section(table: TableId, action: Action, ids: std::ops::Range<u64>) -> Vec<u8> {
    let dim = u32::from(matches!(action, Action::Update | Action::Assign));
    let ids: Vec<_> = ids.map(u64::to_le_bytes).collect();
    let values = 1f32.to_le_bytes().repeat(dim as usize * ids.len());
    [&action.header(table, dim, ids.len() as u32), ids.as_flattened(), &values].concat()
}

fn query(table: TableId, after: Option<Bookmark>, max_rows: u32) -> ChangeQuery {
    ChangeQuery { table, after, wire: Wire::Float32, max_bytes: 12 * max_rows, to_check: Default::default() }
}

fn unpack(page: &ChangePage) -> Changes {
    let mut changes = Changes::default();
    changes.extend(page, 1, Wire::Float32).unwrap();
    changes
}

fn contents(rows: &Rows) -> BTreeMap<u64, f32> {
    let bytes = rows.scan(Cursor { table: TABLE, hash: 0 }, usize::MAX);
    let rows = Page::parse(&bytes).unwrap().rows;
    let pairs = rows.ids.iter().zip(rows.values);
    pairs.map(|(id, weight)| (u64::from_le_bytes(*id), f32::from_le_bytes(*weight))).collect()
}

#[derive(Default)]
struct Reader {
    copy: BTreeMap<u64, f32>,
    bookmark: Option<Bookmark>,
}

impl Reader {
    /// Returns whether there is more.
    fn read(&mut self, rows: &mut Rows, stamp: u64, max_rows: u32) -> bool {
        let mut query = query(TABLE, self.bookmark, max_rows);
        if self.bookmark.is_none() {
            query.to_check = self.copy.keys().flat_map(|id| id.to_le_bytes()).collect();
        }
        let page = rows.changes(&query, stamp);
        self.bookmark = page.as_ref().map(|page| page.next);
        let Some(page) = page else { return true };
        let changes = unpack(&page);
        self.copy.extend(changes.ids.into_iter().zip(changes.weights));
        changes.deleted.iter().for_each(|id| _ = self.copy.remove(id));
        page.more
    }
}

#[derive(Clone, Debug)]
enum Step {
    Entry(Vec<(bool, Action, u64, u64)>),
    Second,
    /// From which replica, and how many rows.
    Read(usize, u32),
    /// As when a replica restarts, or nobody has asked it for long.
    Forget(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let action = prop::sample::select(&[Action::Update, Action::Assign, Action::Delete, Action::Keep][..]);
    let step = prop_oneof![
        8 => vec((any::<bool>(), action, 0..200u64, 0..40u64), 1..4).prop_map(Step::Entry),
        2 => Just(Step::Second),
        16 => (0..2usize, 0..100u32).prop_map(|(replica, rows)| Step::Read(replica, rows)),
        1 => (0..2usize).prop_map(Step::Forget),
    ];
    vec(step, 0..80)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(1000) })]

    #[test]
    fn a_reader_ends_with_the_rows_of_the_shard(steps in steps(), max_bytes in 1..4000usize) {
        let mut replicas = [Striping::NONE, Striping { stripes: 4, min_rows: 20 }].map(|it| shard(it, max_bytes));
        replicas[0].changes(&query(OTHER, None, 0), 0);
        let (mut reader, mut index, mut age_s) = (Reader::default(), 0, 0);
        for step in steps {
            match step {
                Step::Entry(sections) => {
                    let encode = |(is_other, action, first, count)| {
                        section(if is_other { OTHER } else { TABLE }, action, first..first + count)
                    };
                    let batch: Vec<_> = sections.into_iter().flat_map(encode).collect();
                    index += 1;
                    replicas.iter_mut().for_each(|rows| rows.apply(index, &batch));
                }
                Step::Second => {
                    (index, age_s) = (index + 1, age_s + 1);
                    replicas.iter_mut().for_each(|rows| rows.sweep(index, &Sweep { age_s, part: 0, parts: 1 }));
                }
                Step::Read(replica, max_rows) => {
                    if !reader.read(&mut replicas[replica], index, max_rows) {
                        prop_assert!(reader.copy == contents(&replicas[0]), "the copy differs");
                    }
                }
                Step::Forget(replica) => [0, max_bytes].into_iter().for_each(|it| replicas[replica].limit_changes(it)),
            }
            prop_assert!(replicas.iter().all(|rows| rows.change_bytes() <= max_bytes as u64));
        }
        while reader.read(&mut replicas[1], index, 7) {}
        prop_assert!(reader.copy == contents(&replicas[0]), "the copy differs");
    }
}

#[test]
fn only_changed_rows_are_sent_and_each_once() {
    let mut rows = shard(Striping::NONE, 1 << 20);
    rows.apply(1, &section(TABLE, Action::Assign, 0..10_000));
    assert_eq!(rows.change_bytes(), 0, "nobody has asked yet");
    let all = rows.changes(&query(TABLE, None, 20_000), 1).unwrap();
    assert_eq!((unpack(&all).ids.len(), all.more), (10_000, false));

    (2..12).for_each(|index| rows.apply(index, &section(TABLE, Action::Update, 5..7)));
    rows.apply(12, &[section(TABLE, Action::Delete, 9..10), section(OTHER, Action::Assign, 0..99)].concat());
    let page = rows.changes(&query(TABLE, Some(all.next), 100), 12).unwrap();
    let mut changes = unpack(&page);
    changes.ids.sort_unstable();
    assert_eq!(changes, Changes { ids: vec![5, 6], weights: vec![-9.0; 2], deleted: vec![9] });
    assert_eq!(unpack(&rows.changes(&query(TABLE, Some(page.next), 100), 12).unwrap()), Changes::default());
}
