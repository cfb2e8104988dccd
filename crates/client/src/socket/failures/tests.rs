use embedps_protocol::Batch;
use embedps_table::{Init, Optimizer, TableSpec};

use super::*;

fn fail(failures: &mut Failures, shard: u32, maker: &Caller) {
    let shards = vec![(ShardId(shard), Outcome::Refused(Refusal::Halted))];
    failures.keep(
        CallId(0),
        PushReport { shards, ..PushReport::default() },
        &[],
        only(maker),
        Some(Seen::default()),
    );
}

fn only(caller: &Caller) -> Callers {
    Callers::new(std::slice::from_ref(caller))
}

/// The shards that it names.
fn flush(failures: &mut Failures, caller: &Caller) -> Vec<u32> {
    failures.begin_flush(&only(caller));
    let reports = failures.end_flush(&only(caller));
    reports.iter().flat_map(|report| &report.shards).map(|(shard, _)| shard.0).collect()
}

#[test]
fn a_failure_is_told_once_to_its_maker_to_the_first_flush_and_to_those_that_waited() {
    let (failures, [maker, first, waiting, late]) = (&mut Failures::default(), <[Caller; 4]>::default());
    failures.begin_flush(&only(&waiting));
    fail(failures, 7, &maker);
    assert_eq!((flush(failures, &first), flush(failures, &late)), (vec![7], vec![]));
    assert_eq!(flush(failures, &maker), [7], "another's flush hides a failure");
    assert_eq!(flush(failures, &waiting), [7]);
    assert!(failures.kept.is_empty() && failures.flushing.0.is_empty());
}

#[test]
fn a_failure_is_shown_once_to_its_maker_or_to_anybody_when_that_is_gone() {
    let (failures, [maker, other]) = (&mut Failures::default(), <[Caller; 2]>::default());
    let show = |failures: &mut Failures, caller| {
        failures
            .show(&only(caller), &TableSet::default(), |_| true)
            .iter()
            .map(|it| it.shards.len())
            .sum::<usize>()
    };
    (0..2 * MAX_FAILURES as u32).for_each(|shard| fail(failures, shard, &maker));
    assert_eq!(
        failures.show(&only(&maker), &TableSet::default(), PushReport::is_turned_down),
        [],
        "a halt is an outage"
    );
    assert_eq!([&other, &maker, &maker].map(|it| show(failures, it)), [0, 2 * MAX_FAILURES, 0]);
    assert_eq!(flush(failures, &maker).len(), 2 * MAX_FAILURES);

    fail(failures, 7, &Caller::default());
    assert_eq!([&other, &maker].map(|it| show(failures, it)), [1, 0]);
}

#[test]
fn a_resume_answers_for_the_tables_that_its_own_have_replaced_and_for_no_other() {
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    let tables = [(1, 1), (2, 2), (3, 1), (4, 2), (5, 1), (6, 1)]
        .map(|(id, origin)| Table { origin: TableId(origin), ..Table::new(TableId(id), "t".into(), spec) });
    let (failures, maker) = (&mut Failures::default(), Caller::default());
    for table in &tables {
        let shards = vec![(ShardId(table.id.0 as u32), Outcome::InDoubt)];
        let batch = Some(Batch { number: 0, tables: vec![(table.id, 0)] });
        failures.note_origin(table);
        failures.keep(
            CallId(0),
            PushReport { shards, batch, ..PushReport::default() },
            &[table.id],
            only(&maker),
            None,
        );
    }
    failures.dismiss_batches(&only(&maker), &tables[4..5]);
    assert_eq!(flush(failures, &maker), [2, 4, 6]);
}

#[test]
fn a_maker_that_never_flushes_takes_bounded_room_and_troubles_no_other() {
    let (failures, [maker, other]) = (&mut Failures::default(), <[Caller; 2]>::default());
    for shard in 0..2 * MAX_FAILURES as u32 {
        fail(failures, shard, &maker);
        assert_eq!(flush(failures, &other), [shard]);
    }
    (0..2 * MAX_FAILURES).for_each(|_| fail(failures, 7, &Caller::default()));
    assert_eq!(failures.kept.len(), MAX_FAILURES);
    assert!(failures.kept.iter().all(|failure| failure.untold.0.len() <= 2));
    assert!(flush(failures, &other).iter().all(|shard| *shard == 7));
    assert_eq!(flush(failures, &maker).len(), 2 * MAX_FAILURES);

    fail(failures, 7, &maker);
    drop(maker);
    assert!(flush(failures, &other) == [7] && failures.kept.is_empty());
}
