//! A cut's pages carry ages, heats and counts as they were, in a form that a cluster with another seed takes back.

use super::eviction::{bounded, redefinition};
use super::*;

/// A new shard with what the cut at index 1 holds.
fn restored(source: &Rows, spec: TableSpec) -> Rows {
    let (mut rows, mut next) = (Rows::new(SEED + 1), Some(0));
    rows.set_tables(&tables(spec));
    while let Some(hash) = next {
        let bytes =
            source.scan_frozen(1, Cursor { table: TABLE, hash }, 9000).and_then(PageDraft::finish).unwrap();
        let page = Page::parse(&bytes).unwrap();
        let mut write = |action, id: &[u8; 8], values: &[[u8; 4]]| {
            let values = Vec::from_iter(values.iter().copied().map(f32::from_le_bytes));
            rows.apply(1, &section(action, [u64::from_le_bytes(*id)], &values));
        };
        for (nth, id) in page.rows.ids.iter().enumerate() {
            let uses = page.uses.chunks(USE_FLOATS as usize).nth(nth).unwrap_or_default();
            write(Action::Assign, id, &[&page.rows.values[nth..=nth], uses].concat());
        }
        std::iter::zip(page.counts.ids, page.counts.values)
            .for_each(|(id, it)| write(Action::Count, id, &[*it]));
        next = page.next_hash;
    }
    rows
}

#[test]
fn counts_come_back_as_they_were_at_the_cut() {
    let spec = TableSpec { admission: Some(Admission { pushes: 3, candidates: 4 * CANDIDATES }), ..PLAIN };
    let mut source = shard(spec).striped(Striping { stripes: 4, min_rows: 4000 });
    source.apply(1, &act(Action::Update, (0..3000).chain(0..2000).chain(0..1000)));
    source.freeze(1, &[TABLE], Spools::default().open());
    source.apply(2, &act(Action::Update, (0..4000).step_by(2)));
    source.apply(3, &act(Action::Delete, (0..4000).step_by(3)));
    source.apply(4, &act(Action::Assign, 10_000..15_000));

    let mut rows = restored(&source, spec);
    rows.apply(2, &act(Action::Update, (0..4000).cycle().take(12_000)));
    assert!(contents(&rows).into_iter().eq((0..4000).map(|id| (id, (4 - id / 1000) as f32))));
}

#[test]
fn a_hold_makes_only_the_rows_from_before_it_younger_in_a_cut() {
    let spec = TableSpec { expire_after_s: Some(8), ..PLAIN };
    for (grace_s, expected) in [(2, [0, 0, 0, 0, 0, 1, 4, 5, 6]), (u32::MAX, [0, 0, 0, 0, 0, 0, 4, 5, 6])] {
        let mut source = shard(spec);
        for id in 0..6 {
            source.set_age(100 + id as u32);
            source.apply(1, &act(Action::Update, [id]));
        }
        source.freeze(1, &[TABLE], Spools::default().open());
        source.reprieve(1, vec![(TABLE, Reprieve { age_s: 103, grace_s })]);
        let mut rows = restored(&source, spec);
        let oldest = (1..10).map(|age_s| {
            rows.sweep(2, &Sweep { age_s, part: 0, parts: 1 });
            contents(&rows).into_keys().next().unwrap_or(6)
        });
        assert_eq!(Vec::from_iter(oldest), expected);
    }
}

#[test]
fn rows_come_back_as_old_as_they_were_at_the_cut() {
    let spec = TableSpec { expire_after_s: Some(8), ..PLAIN };
    let mut source = shard(spec);
    for id in 0..6 {
        source.set_age(100 + id as u32);
        source.apply(1, &act(Action::Update, [id]));
    }
    source.freeze(1, &[TABLE], Spools::default().open());
    source.sweep(2, &Sweep { age_s: 110, part: 0, parts: 1 });
    source.apply(3, &act(Action::Update, [3]));

    let mut rows = restored(&source, spec);
    let oldest = (1..10).map(|age_s| {
        rows.sweep(2, &Sweep { age_s, part: 0, parts: 1 });
        contents(&rows).into_keys().next().unwrap_or(6)
    });
    assert_eq!(Vec::from_iter(oldest), [0, 0, 0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn restored_rows_are_evicted_in_the_order_that_they_had() {
    for evict in [Eviction::Lru, Eviction::Lfu] {
        let mut source = shard(bounded(2000, evict));
        for step in (0..5).cycle().take(20).chain(5..20) {
            source.apply(1, &act(Action::Update, step * 100..step * 100 + 100));
        }
        source.freeze(1, &[TABLE], Spools::default().open());
        let mut both = [restored(&source, bounded(2000, evict)), source];
        both.iter_mut().for_each(|rows| rows.apply(2, &act(Action::Update, 5000..5900)));
        assert!(contents(&both[0]) == contents(&both[1]), "{evict}");
    }
}

#[test]
fn no_later_lifetime_and_no_flood_of_new_ids_takes_ages_heats_or_counts_out_of_a_cut() {
    let admission = Some(Admission { pushes: 2, candidates: CANDIDATES });
    let spec = TableSpec { admission, expire_after_s: Some(100), ..bounded(20_000, Eviction::Lfu) };
    for later in
        [spec, PLAIN, TableSpec { capacity: None, ..spec }, TableSpec { expire_after_s: None, ..spec }]
    {
        let mut source = shard(spec).striped(Striping { stripes: 4, min_rows: 4000 });
        for step in 0..10 {
            source.set_age(step as u32);
            source.apply(1, &act(Action::Update, step * 1000..step * 1000 + 2000));
        }
        source.freeze(1, &[TABLE], Spools::default().open());
        let expected = digests(&restored(&source, spec));
        for (index, later) in [(2, later), (4, spec)] {
            source.change_tables(index, &redefinition(later));
            source.apply(index + 1, &act(Action::Update, (50_000..90_000).chain(89_000..90_000)));
            assert_eq!(digests(&restored(&source, spec)), expected, "{later:?}");
        }
    }
}

#[test]
fn more_candidates_keep_each_count_and_a_cut_names_it_once() {
    let spec = |candidates| TableSpec { admission: Some(Admission { pushes: 2, candidates }), ..PLAIN };
    for stripes in [1, 4] {
        let mut source = shard(spec(CANDIDATES)).striped(Striping { stripes, min_rows: 100 });
        let mut expected = shard(spec(8 * CANDIDATES));
        for rows in [&mut source, &mut expected] {
            rows.apply(1, &act(Action::Update, 0..3000));
            rows.change_tables_sparing(2, &redefinition(spec(8 * CANDIDATES)));
            rows.freeze(1, &[TABLE], Spools::default().open());
        }
        let of_cut = |rows| digests(&restored(rows, spec(8 * CANDIDATES)));
        assert_eq!(of_cut(&source), of_cut(&expected));
        source.apply(3, &act(Action::Update, 0..6000));
        assert!(contents(&source).into_keys().eq(0..3000));
    }
}

/// Open bug: Snapshots lack the admission counts from release 0.2.0.
#[test]
#[should_panic(expected = "the snapshot lacks the counts")]
fn a_cut_has_the_counts_from_a_checkpoint_that_kept_only_fingerprints() {
    let spec = TableSpec { admission: Some(Admission { pushes: 2, candidates: CANDIDATES }), ..PLAIN };
    let (mut old, mut upgraded) = (shard(spec), Rows::hollow(SEED));
    old.apply(1, &act(Action::Update, 0..1000));
    let piece = old.cut(Cursor::START, 0, 1 << 30);
    // Such a bucket had no flag in its number, and ended after its entries.
    let shorten = |bucket: &[u8]| [&bucket[..3], &[0], &bucket[4..68]].concat();
    upgraded.set_tables(&tables(spec));
    let (row_count, buckets) = piece.rows.split_at(4);
    let rows = row_count.iter().copied().chain(buckets.chunks(132).flat_map(shorten)).collect();
    upgraded.install(&Piece { rows, ..piece }).unwrap();
    upgraded.freeze(1, &[TABLE], Spools::default().open());
    let mut both = [restored(&upgraded, spec), upgraded];
    both.iter_mut().for_each(|rows| rows.apply(2, &act(Action::Update, 0..1000)));
    assert_eq!(contents(&both[1]).len(), 1000);
    assert_eq!(contents(&both[0]).len(), 1000, "the snapshot lacks the counts");
}
