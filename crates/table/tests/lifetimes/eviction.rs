//! A table with a capacity: which rows go, and that all replicas, copies, cuts and readers of changes agree on it.

use std::collections::BTreeSet;

use super::*;

pub(crate) fn bounded(max_rows: u64, evict: Eviction) -> TableSpec {
    TableSpec { capacity: Some(Capacity { max_rows, evict }), ..PLAIN }
}

pub(crate) fn push(rows: &mut Rows, ids: impl IntoIterator<Item = u64>) {
    rows.apply(1, &section(Action::Update, ids, &[-1.0]));
}

pub(crate) fn redefinition(spec: TableSpec) -> TableChanges {
    TableChanges { version: 1, defined: tables(spec).tables, dropped: Vec::new() }
}

fn usage(rows: &Rows) -> Usage {
    rows.usage()[0].1
}

fn lifetimes() -> impl Strategy<Value = TableSpec> {
    let max_rows = proptest::option::weighted(0.85, prop_oneof![1..40u64, 40..9000u64]);
    let evict = prop_oneof![Just(Eviction::Lru), Just(Eviction::Lfu)];
    // Many candidates make for many pools, and so for stripes.
    let admission = proptest::option::weighted(0.7, (14..24u32).prop_map(|bits| 1 << bits));
    let specs = (max_rows, evict, admission, proptest::option::of(1..4u32)).prop_map(
        |(max_rows, evict, candidates, expire_after_s)| TableSpec {
            capacity: max_rows.map(|max_rows| Capacity { max_rows, evict }),
            admission: candidates.map(|candidates| Admission { pushes: 2, candidates }),
            expire_after_s,
            ..PLAIN
        },
    );
    (specs, proptest::bool::weighted(0.2))
        .prop_map(|(spec, suspends)| if suspends { spec.suspend() } else { spec })
}

#[test]
fn a_suspended_lifetime_deletes_nothing_and_then_the_coldest_rows() {
    let spec = TableSpec { expire_after_s: Some(1), ..bounded(1000, Eviction::Lru) };
    let mut rows = Rows::new(1);
    rows.set_tables(&tables(spec));
    [100..900, 0..100].into_iter().for_each(|ids| push(&mut rows, ids));
    rows.change_tables_sparing(1, &redefinition(spec.suspend()));
    push(&mut rows, 900..1700);
    rows.sweep(1, &Sweep::first(9, 1));
    assert_eq!((usage(&rows).rows, usage(&rows).reserved_bytes), (1700, 0));

    rows.change_tables_sparing(1, &redefinition(spec));
    assert_eq!(usage(&rows).rows, 1000);
    let page = rows.scan(Cursor { table: TABLE, hash: 0 }, 1 << 20);
    let kept = BTreeSet::from_iter(Page::parse(&page).unwrap().rows.each_id());
    assert!((0..100).chain(900..1700).all(|id| kept.contains(&id)));
}

/// Reads changes from the replicas in turn, in small pages, until it is level.
fn follow(replicas: &mut [Rows], stamp: u64, after: &mut Option<Bookmark>, copy: &mut BTreeMap<u64, f32>) {
    for turn in 0.. {
        let (wire, to_check) = (Wire::Float32, Default::default());
        let query = ChangeQuery { table: TABLE, after: *after, wire, max_bytes: 9000, to_check };
        let (page, mut changes) = (replicas[turn % 2].changes(&query, stamp).unwrap(), Changes::default());
        changes.extend(&page, 1, wire).unwrap();
        changes.deleted.iter().for_each(|id| _ = copy.remove(id));
        copy.extend(changes.ids.into_iter().zip(changes.weights));
        *after = Some(page.next);
        if !page.more {
            return;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_copy_evicts_the_same_rows(spec in lifetimes(), before in steps(16_000), during in steps(16_000)) {
        copy_under_writes(spec, &before, during);
    }

    #[test]
    fn no_lifetime_and_no_change_of_it_passes_the_size_or_parts_replicas_cuts_and_followers(
        phases in vec((lifetimes(), steps(16_000)), 1..4),
    ) {
        let divided = shard(PLAIN).striped(Striping { stripes: 8, min_rows: 300 });
        let (mut replicas, mut index, mut age_s) = ([shard(PLAIN), divided], 1, 0);
        let (mut bookmark, mut follower, mut cuts) = (None, BTreeMap::new(), Vec::new());
        replicas.iter_mut().for_each(|rows| (rows.limit_changes(usize::MAX), push(rows, 0..3000)).0);
        follow(&mut replicas, index, &mut bookmark, &mut follower);
        for (spec, steps) in phases {
            cuts.push((index, contents(&replicas[0])));
            for rows in &mut replicas {
                rows.freeze(index, &[TABLE], Spools::default().open());
                rows.change_tables(index + 1, &redefinition(spec));
            }
            index += 1;
            for step in steps {
                let Usage { rows, tally, .. } = usage(&replicas[0]);
                prop_assert!(rows <= spec.max_rows(), "{rows} rows");
                prop_assert_eq!(tally, usage(&replicas[1]).tally);
                age_s += u32::from(matches!(step, Step::Second(_)));
                let entry = match step {
                    Step::Act(action, first, count) => Entry::Batch(act(action, first..first + count)),
                    _ => Entry::Sweep(Sweep { age_s, part: 0, parts: 1 }),
                };
                index += 1;
                replicas.iter_mut().for_each(|rows| entry.feed(index as usize, rows));
                replicas[0].collect_evicted();
                replicas[0].do_chore();
            }
            prop_assert_eq!(digests(&replicas[0]), digests(&replicas[1]));
            follow(&mut replicas, index, &mut bookmark, &mut follower);
            prop_assert!(follower == contents(&replicas[0]), "the follower differs");
        }
        for ((index, expected), rows) in cuts.iter().flat_map(|cut| [cut; 2]).zip(replicas.iter().cycle()) {
            prop_assert!(read(|from| rows.scan_frozen(*index, from, 9000).and_then(PageDraft::finish).unwrap()) == *expected, "a cut has changed");
        }
    }
}

#[test]
fn lru_evicts_the_rows_that_were_pushed_longest_ago() {
    let mut rows = shard(bounded(20_000, Eviction::Lru));
    for step in 1..=200 {
        push(&mut rows, (step * 500..step * 500 + 500).chain((step % 30 == 0).then_some(7)));
    }
    let (held, usage) = (contents(&rows), usage(&rows));
    assert_eq!(held[&7], 6.0, "a row that was pushed in time has lost a push");
    assert!((83_000..100_500).all(|id| held.contains_key(&id)) && held.range(8..79_000).next().is_none());
    assert_eq!((usage.admitted(), usage.tally.evicted), (100_001, 100_001 - held.len() as u64));
}

#[test]
fn lru_keeps_the_order_of_pushes_that_add_no_row() {
    let mut rows = shard(bounded(8, Eviction::Lru));
    (0..8).chain([5, 2, 7, 0, 1, 3, 4, 6, 10, 11]).for_each(|id| push(&mut rows, [id]));
    assert!(contents(&rows).into_keys().eq([0, 1, 3, 4, 6, 7, 10, 11]));
}

#[test]
fn lfu_keeps_frequent_rows_through_a_flood_and_in_the_end_forgets_them() {
    let mut rows = shard(bounded(2000, Eviction::Lfu));
    (0..1000).for_each(|_| push(&mut rows, 0..500));
    let mut frequent_after = |steps: std::ops::Range<u64>| {
        steps.for_each(|step| push(&mut rows, step * 1000..step * 1000 + 1000));
        contents(&rows).range(..500).count()
    };
    assert_eq!([frequent_after(1..41), frequent_after(41..61)], [500, 0]);
}

#[test]
fn lfu_lets_new_frequent_ids_into_a_table_that_is_full_of_old_ones() {
    let mut rows = shard(bounded(2000, Eviction::Lfu));
    (0..100).for_each(|_| push(&mut rows, 0..2000));
    (100..200).for_each(|step| push(&mut rows, (2000..2200).chain(step * 200..step * 200 + 200)));
    assert!(contents(&rows).range(2000..2200).filter(|(_, pushes)| **pushes > 95.0).count() == 200);
}

#[test]
fn a_lower_capacity_keeps_the_warmest_rows_and_a_higher_one_all() {
    let mut rows = shard(bounded(100_000, Eviction::Lru)).striped(Striping::for_threads(4));
    (0..80).for_each(|step| push(&mut rows, step * 1000..step * 1000 + 1000));
    rows.change_tables(2, &redefinition(bounded(1_000_000, Eviction::Lru)));
    assert_eq!(usage(&rows).rows, 80_000);
    rows.change_tables(3, &redefinition(bounded(5000, Eviction::Lru)));
    let held = BTreeSet::from_iter(contents(&rows).into_keys());
    assert!(held.len() == 5000 && held.first() >= Some(&73_000) && held.range(77_000..).count() == 3000);
}

#[test]
fn portions_add_up_and_endless_new_ids_stay_within_what_is_reserved() {
    let spec = bounded(100_003, Eviction::Lru);
    let portions = [Portion { first: 0, last: 1 << 62 }, Portion { first: (1 << 62) + 1, last: u64::MAX }];
    assert_eq!(portions.map(|portion| portion.of(100_003)), [25_000, 75_003]);
    let mut rows = Rows::new(SEED).with_portion(portions[0]);
    rows.set_tables(&tables(spec));
    for step in 0..100 {
        let Usage { rows: count, bytes, reserved_bytes, .. } = usage(&rows);
        assert!(count <= 25_000 && bytes + reserved_bytes == spec.reserved_bytes(portions[0]));
        push(&mut rows, step << 20..(step << 20) + if step % 20 == 0 { 200_000 } else { 3000 });
    }
}

#[test]
fn spared_rows_stay_until_their_pool_gets_a_new_one_in_a_copy_too() {
    // Many candidates make for many pools, and so for stripes.
    let admission = Some(Admission { pushes: 2, candidates: 1 << 23 });
    let spec = TableSpec { admission, ..bounded(3000, Eviction::Lru) };
    let spare = |ids: std::ops::Range<u64>| {
        let header = batch::sparing_header(TABLE, 1, (ids.end - ids.start) as u32);
        [&header, &act(Action::Assign, ids)[batch::HEADER_BYTES..]].concat()
    };
    let mut source = shard(spec);
    source.apply(1, &spare(0..3000));
    let (mut copy, mut from) =
        (Rows::hollow(SEED).striped(Striping { stripes: 8, min_rows: 300 }), Cursor::START);
    copy.set_tables(&tables(spec));
    while from != Cursor::END {
        let piece = source.cut(from, 1, 5000);
        copy.install(&piece).unwrap();
        from = piece.to;
    }
    let mut index = 1;
    let mut apply = |batch: Vec<u8>| {
        index += 1;
        [&mut source, &mut copy].into_iter().for_each(|rows| rows.apply(index, &batch));
        assert_eq!(digests(&copy), digests(&source));
        usage(&source).rows
    };
    assert_eq!(apply(act(Action::Update, 0..3000)), 3000);
    (3000..3020).for_each(|id| _ = apply(act(Action::Assign, [id])));
    assert!(apply(act(Action::Assign, 4000..5000)) <= 3000);
    assert!(apply(spare(10_000..100_000)) < 6000);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The log leads through several lifetimes, and perhaps back to the first, before it reaches the table's first piece.
    #[test]
    fn a_copy_takes_a_table_that_was_altered_before_its_first_piece(
        first in lifetimes(),
        mut later in vec(lifetimes(), 1..4),
        (returns, is_held) in any::<(bool, bool)>(),
    ) {
        later.extend(returns.then_some(first));
        let feed = |rows: &mut Rows, nth: u64| {
            if let Some(spec) = later.get(nth as usize) {
                rows.shrink(3 * nth + 1, TABLE, if is_held { ShrinkStep::Hold(20_000) } else { ShrinkStep::End });
                rows.change_tables_sparing(3 * nth + 2, &redefinition(*spec));
            }
            rows.apply(3 * nth + 3, &act(Action::Update, (nth * 1500..).take(4000)));
        };
        let (mut source, mut copy) = (shard(first), Rows::hollow(SEED).striped(Striping { stripes: 4, min_rows: 300 }));
        copy.set_tables(&tables(first));
        let mut next = Cursor::START;
        for nth in 0..9 {
            feed(&mut source, nth);
            while next != Cursor::END && (nth == 6 || (nth == 4 && next == Cursor::START)) {
                let piece = source.cut(next, 3 * nth + 3, 20_000);
                copy.install(&piece).unwrap();
                next = piece.to;
            }
        }
        (0..9).for_each(|nth| feed(&mut copy, nth));
        prop_assert_eq!((digests(&copy), usage(&copy).tally), (digests(&source), usage(&source).tally));
    }
}
