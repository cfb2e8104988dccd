//! Each kind of violation is caught and named, and what is odd but allowed passes.

use embedps_checker::Outcome::{InDoubt, Pending, Refused, Saved};
use embedps_checker::{History, Kind, Outcome, Pull, Push, Resume, check, oracle};

const MS: u64 = 1_000_000;
const DIM: usize = 4;
const WRITER: u32 = 0;
const OTHER: u32 = 1;

/// The writer's push `n` goes to rows 7 and 8 at n seconds. If saved, it is acknowledged 10 ms later.
fn pushes(outcomes: &[Outcome]) -> History {
    let push = |(n, outcome): (u64, &Outcome)| Push {
        worker: WRITER,
        shard: 0,
        batch: None,
        rows: vec![7, 8],
        weight: oracle::weight(WRITER, n),
        sent_ns: n * 1000 * MS,
        acked_ns: (*outcome == Saved).then_some((n * 1000 + 10) * MS),
        outcome: *outcome,
    };
    History { pushes: (0..).zip(outcomes).map(push).collect(), ..History::default() }
}

/// A row as a server holds it after these pushes of the writer.
fn row(applied: &[u64]) -> [f32; DIM] {
    let (mut row, mut gradient) = ([0.0; DIM], [0.0; DIM]);
    for n in applied {
        oracle::gradient(WRITER, oracle::weight(WRITER, *n), &mut gradient);
        row.iter_mut().zip(gradient).for_each(|(value, gradient)| *value -= gradient);
    }
    row
}

/// A pull of 5 ms that finds different pushes in the two rows.
fn uneven_pull(worker: u32, at_ms: u64, in_7: &[u64], in_8: &[u64]) -> Pull {
    let values = [row(in_7), row(in_8)].concat();
    Pull { worker, rows: vec![7, 8], begin_ns: at_ms * MS, end_ns: (at_ms + 5) * MS, values }
}

fn pull(worker: u32, at_ms: u64, applied: &[u64]) -> Pull {
    uneven_pull(worker, at_ms, applied, applied)
}

fn kinds(histories: &[History]) -> Vec<Kind> {
    let verdict = check(histories);
    assert_eq!(verdict.passed(), verdict.violations.is_empty());
    let mut kinds: Vec<Kind> = verdict.violations.iter().map(|violation| violation.kind).collect();
    kinds.dedup();
    kinds
}

fn judged(outcomes: &[Outcome], pulls: &[Pull]) -> Vec<Kind> {
    kinds(&[History { pulls: pulls.to_vec(), ..pushes(outcomes) }])
}

#[test]
fn others_may_lag_by_200_ms_and_no_more() {
    let caught_up = pull(OTHER, 5000, &[0, 1]);
    let history = History { pulls: vec![pull(OTHER, 1210, &[0]), caught_up.clone()], ..pushes(&[Saved; 2]) };
    let verdict = check(&[history]);
    assert!(verdict.passed());
    assert_eq!((verdict.oldest_data_ns, verdict.unread_pushes), (200 * MS, 0));
    assert_eq!(judged(&[Saved; 2], &[pull(OTHER, 1211, &[0]), caught_up]), [Kind::Stale]);
}

#[test]
fn a_batch_counts_once_however_often_it_is_sent_and_no_resume_passes_it() {
    let judged = |outcomes: [Outcome; 2], resumed_at: u64, applied: &[u64]| {
        let mut history = History { pulls: vec![pull(OTHER, 5000, applied)], ..pushes(&outcomes) };
        history
            .pushes
            .iter_mut()
            .for_each(|push| (push.batch, push.weight) = (Some(40), oracle::weight(WRITER, 0)));
        history.resumes.push(Resume { worker: WRITER, batch: resumed_at, end_ns: 2000 * MS });
        kinds(&[history])
    };
    assert_eq!(judged([Saved, Saved], 41, &[0]), []);
    assert_eq!(judged([Pending, Saved], 0, &[0, 0]), [Kind::AppliedTwice]);
    assert_eq!(judged([Refused, Saved], 0, &[]), [Kind::Lost]);
    assert_eq!(judged([Refused, Refused], 0, &[0]), [Kind::RefusedButApplied]);
    assert_eq!(judged([Refused, Pending], 40, &[]), []);
    assert_eq!(judged([Refused, Pending], 41, &[]), [Kind::Lost]);
}

#[test]
fn a_worker_sees_its_own_pushes_once_they_are_acknowledged() {
    let caught_up = pull(OTHER, 5000, &[0, 1]);
    assert_eq!(judged(&[Saved; 2], &[pull(WRITER, 1009, &[0]), caught_up.clone()]), []);
    assert_eq!(judged(&[Saved; 2], &[pull(WRITER, 1011, &[0]), caught_up]), [Kind::OwnPushMissing]);
}

#[test]
fn reads_may_go_back_in_time_within_the_bound() {
    assert_eq!(judged(&[Saved; 2], &[pull(OTHER, 1020, &[0, 1]), pull(OTHER, 1100, &[0])]), []);
}

#[test]
fn a_pull_may_show_a_push_sent_while_it_ran_but_none_sent_later() {
    assert_eq!(judged(&[Saved; 2], &[pull(OTHER, 995, &[0, 1])]), []);
    assert_eq!(judged(&[Saved; 2], &[pull(OTHER, 994, &[0, 1])]), [Kind::FromTheFuture]);
    assert_eq!(judged(&[Saved, InDoubt], &[pull(OTHER, 994, &[0, 1])]), [Kind::FromTheFuture]);
}

#[test]
fn lost_and_doubled_pushes_are_caught_even_together() {
    let last_read = |applied| judged(&[Saved; 4], &[pull(OTHER, 9000, applied)]);
    assert_eq!(last_read(&[0, 1, 2]), [Kind::Lost]);
    assert_eq!(last_read(&[0, 2, 3]), [Kind::Lost]);
    assert_eq!(last_read(&[0, 3]), [Kind::Lost]);
    assert_eq!(last_read(&[0, 1, 1, 2, 3]), [Kind::AppliedTwice]);
    assert_ne!(last_read(&[0, 1, 1, 3]), []);
    assert_ne!(last_read(&[0, 0, 3, 3]), []);
}

#[test]
fn a_refused_push_never_appears() {
    let outcomes = [Saved, Refused, Saved];
    assert_eq!(judged(&outcomes, &[pull(WRITER, 9000, &[0, 2])]), []);
    assert_eq!(judged(&outcomes, &[pull(WRITER, 9000, &[0, 1, 2])]), [Kind::RefusedButApplied]);
}

#[test]
fn invented_values_are_caught_in_any_column() {
    for (column, value) in [(0, 0.5), (0, -1.0), (0, 9.0), (1, 0.25), (1, f32::NAN), (2, 1.0), (7, f32::NAN)]
    {
        let mut read = pull(OTHER, 9000, &[0]);
        read.values[column] = value;
        assert_eq!(judged(&[Saved], &[read]), [Kind::Invented], "{value} in column {column}");
    }
}

#[test]
fn a_push_is_atomic_within_a_shard_only() {
    let torn = uneven_pull(OTHER, 1005, &[0, 1], &[0]);
    assert_eq!(judged(&[Saved; 2], std::slice::from_ref(&torn)), [Kind::Torn]);
    assert_eq!(judged(&[Saved, InDoubt], std::slice::from_ref(&torn)), [Kind::Torn]);

    let split = |push: Push| [7, 8].map(|row| Push { shard: row as u32, rows: vec![row], ..push.clone() });
    let pushes = pushes(&[Saved; 2]).pushes.into_iter().flat_map(split).collect();
    assert_eq!(kinds(&[History { pushes, pulls: vec![torn], ..History::default() }]), []);
}

#[test]
fn pushes_may_touch_different_rows_but_keep_their_order() {
    let judged = |first: Outcome, pull: Pull| {
        let mut history = History { pulls: vec![pull], ..pushes(&[first, Pending]) };
        (history.pushes[0].rows, history.pushes[1].rows) = (vec![7], vec![8]);
        history.pushes[0].acked_ns = Some(2000 * MS);
        kinds(&[history])
    };
    assert_eq!(judged(Saved, uneven_pull(OTHER, 1005, &[0], &[1])), []);
    assert_eq!(judged(InDoubt, uneven_pull(OTHER, 1005, &[], &[1])), []);
    assert_eq!(judged(Saved, uneven_pull(OTHER, 1005, &[], &[1])), [Kind::Torn]);
}

#[test]
fn any_choice_of_uncertain_pushes_may_be_applied() {
    let outcomes = [Saved, InDoubt, InDoubt, InDoubt, Saved, Pending, Pending];
    for choice in 0..32 {
        let chosen = [1, 2, 3, 5, 6].into_iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
        let applied: Vec<u64> = chosen.map(|(_, n)| n).chain([0, 4]).collect();
        assert_eq!(judged(&outcomes, &[pull(WRITER, 9000, &applied)]), [], "{applied:?}");
    }
}

#[test]
fn an_uncertain_push_is_there_once_for_all_or_not_at_all() {
    let outcomes = [Saved, InDoubt, Saved];
    assert_ne!(judged(&outcomes, &[pull(OTHER, 1500, &[0, 1]), pull(OTHER, 9000, &[0, 2])]), []);
    assert_ne!(judged(&outcomes, &[pull(OTHER, 3000, &[0, 2]), pull(OTHER, 9000, &[0, 1, 2])]), []);
    assert_ne!(judged(&outcomes, &[uneven_pull(OTHER, 9000, &[0, 1, 2], &[0, 2])]), []);
    assert_ne!(judged(&outcomes, &[pull(OTHER, 9000, &[0, 1, 1, 2])]), []);
    assert_eq!(judged(&outcomes, &[pull(OTHER, 9000, &[0, 1])]), [Kind::Lost]);
}

#[test]
fn a_long_outage_with_hundreds_in_doubt_is_resolved() {
    let outcomes = [vec![Saved; 5], vec![InDoubt; 300], vec![Saved; 5]].concat();
    let applied: Vec<u64> = (0..140).chain(305..310).collect();
    assert_eq!(judged(&outcomes, &[pull(OTHER, 400_000, &applied)]), []);
}

#[test]
fn clock_error_loosens_only_checks_between_histories() {
    let late = |by_ms: u64| vec![pull(OTHER, 1210 + by_ms, &[0]), pull(OTHER, 5000, &[0, 1])];
    let writer = History { clock_error_ns: 3 * MS, ..pushes(&[Saved; 2]) };
    let reader = |pulls| History { clock_error_ns: 4 * MS, pulls, ..History::default() };
    let verdict = check(&[writer.clone(), reader(late(7))]);
    assert!(verdict.passed() && verdict.to_string().contains("allow 7.0 ms"), "{verdict}");
    assert_eq!(kinds(&[writer.clone(), reader(late(8))]), [Kind::Stale]);
    assert_eq!(kinds(&[History { pulls: late(1), ..writer }]), [Kind::Stale]);
}

#[test]
fn saved_pushes_that_nobody_read_back_are_counted() {
    let history = History { pulls: vec![pull(OTHER, 500, &[0])], ..pushes(&[Saved; 3]) };
    assert_eq!(check(&[history]).unread_pushes, 2);
    assert_eq!(check(&[pushes(&[Saved; 3])]).unread_pushes, 3);
}

#[test]
fn a_senseless_record_does_not_pass() {
    let spoilers: [fn(&mut History); 4] = [
        |history| history.pushes[0].acked_ns = None,
        |history| history.pushes[1].worker = 2,
        |history| history.pushes[1].shard = 1,
        |history| history.pulls[0].values.truncate(6),
    ];
    for spoil in spoilers {
        let mut history = History { pulls: vec![pull(OTHER, 5000, &[0, 1])], ..pushes(&[Saved; 2]) };
        spoil(&mut history);
        assert_eq!(kinds(&[history]), [Kind::Malformed]);
    }
}

#[test]
fn a_history_survives_json_lines() {
    let history =
        History { clock_error_ns: 9, pulls: vec![pull(OTHER, 5, &[0])], ..pushes(&[Saved, InDoubt]) };
    let mut read = History::default();
    history.json_lines().for_each(|line| read.add_json_line(&line).unwrap());
    assert_eq!(read, history);

    read.add_json_line(r#"{"pull":{"worker":1,"rows":[7],"begin_ns":3,"end_ns":4,"values":[0,null,0,0]}}"#)
        .unwrap();
    assert_eq!(kinds(&[read]), [Kind::Invented]);
}

#[test]
fn refusals_that_the_worker_never_heard_of_are_resolved() {
    let applied: Vec<u64> = (0..200).filter(|n| n % 5 != 3).collect();
    let pulls: Vec<_> =
        (1..=40).map(|nth| pull(OTHER, 300_000 + nth, &applied[..4 * nth as usize])).collect();
    assert_eq!(judged(&[Pending; 200], &pulls), []);
}
