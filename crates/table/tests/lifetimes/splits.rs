//! A child is filled while its parent is written to, and then each has exactly what a shard would that had only narrowed.

use super::*;

const LOW: Portion = Portion { first: 0, last: u64::MAX / 2 };
const HIGH: Portion = Portion { first: 1 << 63, last: u64::MAX };

fn is_in(portion: Portion, id: u64) -> bool {
    (portion.first..=portion.last).contains(&mix(id ^ SEED))
}

fn striped(spec: TableSpec, stripes: usize) -> Rows {
    let mut rows = Rows::new(SEED).striped(Striping { stripes, min_rows: 9000 });
    rows.set_tables(&tables(spec));
    rows
}

/// Its pools are new, and so have never been merged.
fn copy_of(rows: &Rows, spec: TableSpec, portion: Portion) -> Rows {
    let (mut copy, mut from) = (Rows::hollow(SEED).with_portion(portion), Cursor::START);
    copy.narrow(0, portion);
    copy.set_tables(&tables(spec));
    let mut of_one_stripe = false;
    while from != Cursor::END {
        of_one_stripe ^= true;
        let piece = if of_one_stripe {
            rows.begin_cut(from, 0, 1 << 16).finish()
        } else {
            rows.cut(from, 0, 1 << 16)
        };
        copy.install(&piece).unwrap();
        from = piece.to;
    }
    copy
}

fn purge(rows: &mut Rows) {
    while rows.census(0).ceded_rows > 0 {
        rows.purge(1 << 18);
    }
}

fn specs() -> impl Strategy<Value = TableSpec> {
    let max_rows = proptest::option::weighted(0.8, prop_oneof![2..3000u64, 8000..40_000u64]);
    (any::<bool>(), proptest::option::of(2..9u32), max_rows).prop_map(|(admits, expire_after_s, max_rows)| {
        TableSpec {
            admission: admits.then_some(Admission { pushes: 2, candidates: CANDIDATES }),
            expire_after_s,
            capacity: max_rows.map(|max_rows| Capacity { max_rows, evict: Eviction::Lfu }),
            optimizer: Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
            ..PLAIN
        }
    })
}

/// Returns the child, and a replica of it that was copied meanwhile.
fn fill(source: &mut Source, during: &[Step]) -> [Rows; 2] {
    let (mut child, mut copy) = (striped(source.spec, 2), Rows::hollow(SEED));
    copy.set_tables(&tables(source.spec));
    source.rows.begin_outflow(HIGH, usize::MAX);
    let (mut log, mut from, mut fed, mut steps) = (Vec::new(), Cursor::START, 0, during.iter());
    loop {
        let step = steps.next().inspect(|step| source.take(step));
        source.rows.foresee(LOW, 20_000);
        let delivery = source.rows.flow_out([3000, 1 << 18, 1 << 22][log.len() % 3], true).unwrap();
        child.flow_in(log.len() as u64 + 1, &delivery.payload);
        log.push(delivery.payload);
        if from != Cursor::END && matches!(step, Some(Step::Cut(_)) | None) {
            let piece = child.cut(from, log.len() as u64, 1 << 16);
            copy.install(&piece).unwrap();
            from = piece.to;
        }
        while fed < log.len() && matches!(step, Some(Step::Replay(_)) | None) {
            copy.flow_in(fed as u64 + 1, &log[fed]);
            fed += 1;
        }
        if step.is_none() && from == Cursor::END && !delivery.is_scanning && delivery.backlog.is_none() {
            return [child, copy];
        }
    }
}

/// Now, and while new IDs come.
fn assert_alike(replicas: &mut [Rows], portion: Portion) {
    for step in 0..6 {
        assert!(replicas.iter().all(|it| digests(it) == digests(&replicas[0])), "after {step} pushes");
        assert!(replicas.iter().all(|it| it.usage()[0].1.rows == contents(&replicas[0]).len() as u64));
        let ids = (step * 20_000..step * 20_000 + 6000).filter(|id| is_in(portion, *id));
        let batch = act(Action::Update, ids.flat_map(|id| [id, id]));
        for rows in &mut *replicas {
            rows.set_age(100);
            rows.apply(1 << 20 | step, &batch);
        }
    }
    assert!(contents(&replicas[0]).keys().all(|id| is_in(portion, *id)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn both_halves_have_the_rows_ages_heats_and_counts_of_the_whole(
        spec in specs(),
        stripes in prop_oneof![Just(1), Just(2), Just(8)],
        (before, during) in (steps(60_000), steps(60_000)),
    ) {
        let (model, counts) = Default::default();
        let mut source = Source { spec, rows: striped(spec, stripes), log: Vec::new(), age_s: 0, model, counts };
        before.iter().take(8).for_each(|step| source.take(step));
        let [mut child, copy] = fill(&mut source, &during);
        child.reserve_for(HIGH);

        let mut high = [child, copy, copy_of(&source.rows, spec, Portion::ALL)];
        high.iter_mut().for_each(|rows| rows.narrow(1 << 19, HIGH));
        assert_alike(&mut high, HIGH);

        let mut low = vec![copy_of(&source.rows, spec, Portion::ALL), source.rows];
        for portion in [LOW, Portion { last: u64::MAX / 5, ..LOW }] {
            let own_rows = contents(&low[1]).keys().filter(|id| is_in(portion, **id)).count();
            low.iter_mut().for_each(|rows| rows.narrow(1 << 19, portion));
            prop_assert_eq!(low[1].usage()[0].1.rows, own_rows as u64);
            low.push(copy_of(&low[1], spec, portion));
            purge(&mut low[0]);
            assert_alike(&mut low, portion);
            prop_assert!(low[1].usage()[0].1.rows <= portion.of(spec.max_rows()));
        }
    }

    #[test]
    fn no_delivery_makes_a_child_panic(spec in specs(), flips in vec((0..400usize, any::<u8>()), 1..4)) {
        let mut parent = shard(spec);
        parent.apply(1, &act(Action::Update, (0..40).chain(0..20)));
        parent.begin_outflow(HIGH, usize::MAX);
        let mut payload = parent.flow_out(1 << 20, true).unwrap().payload.to_vec();
        let len = payload.len();
        flips.into_iter().for_each(|(at, byte)| payload[at / 4 % len] = byte);
        shard(spec).flow_in(1, &payload);
    }
}

#[test]
fn ceded_rows_can_be_pulled_and_taken_back_until_they_are_freed() {
    let mut rows = striped(TableSpec { dim: 32, ..PLAIN }, 4);
    rows.apply(1, &section(Action::Assign, 0..100_000, &[1.0; 32]));
    let (keys, before, bytes) = (section(Action::Update, 0..100, &[]), digests(&rows), rows.memory_bytes());
    let pulled = rows.gather(&keys);
    rows.narrow(2, LOW);
    assert!(rows.gather(&keys) == pulled && digests(&rows) != before);
    rows.narrow(3, Portion::ALL);
    assert_eq!(digests(&rows), before);
    rows.narrow(4, LOW);
    purge(&mut rows);
    assert!(rows.memory_bytes() < bytes * 3 / 5, "{} of {bytes}", rows.memory_bytes());
    assert_eq!(rows.usage()[0].1.tally, Tally::default());
}

#[test]
fn an_outflow_that_falls_too_far_behind_says_so() {
    let mut rows = shard(PLAIN);
    rows.begin_outflow(HIGH, 1 << 10);
    assert!(!rows.flow_out(1 << 20, true).unwrap().is_scanning);
    rows.apply(1, &act(Action::Update, 0..1000));
    assert!(rows.flow_out(1 << 20, true).is_none());
}
