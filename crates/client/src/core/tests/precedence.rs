//! A pull goes ahead of a large push, which is never held for long.

use embedps_protocol::SessionId;

use super::*;

/// With an open session, and credit for any push.
fn story() -> Story {
    let mut story = Story::new(1, Limits::default());
    story.push(&[0], Skip::Nothing).unwrap();
    let [open] = story.expect();
    let Op::OpenSession { key, .. } = open.1.op else { panic!("{open:?}") };
    story.reply(&open, Ok(Answer::Session(SessionId { index: 1, key })));
    let [small] = story.expect();
    story.reply(&small, Ok(Answer::Saved { claim: claim(1), credit_bytes: u64::MAX }));
    story
}

fn push_three_megabytes(story: &mut Story) {
    let (table, ids, values) = (&table(1, 1), &Vec::from_iter(0..1 << 18), &vec![1.0; 1 << 18]);
    let plan = PushPlan::new(&story.map, &[Gradients { table, ids, values }]).unwrap();
    story.core.push(story.now, &plan, Skip::Nothing).unwrap();
    story.settle();
}

/// The sequence numbers of the pushes sent since the last call.
fn pushes(story: &mut Story) -> Vec<u64> {
    let sequence =
        |(_, request): Sent| if let Op::Push { tag, .. } = request.op { Some(tag.sequence) } else { None };
    story.take().into_iter().filter_map(sequence).collect()
}

#[test]
fn a_large_push_leaves_once_the_pull_behind_it_has_its_rows() {
    let mut story = story();
    push_three_megabytes(&mut story);
    story.wait_ms(2);
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.wait_ms(5);
    let [pull] = story.expect();
    assert!(matches!(pull.1.op, Op::Pull { .. }));
    story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
    assert_eq!(pushes(&mut story), [1]);
}

#[test]
fn it_waits_only_a_moment_for_a_pull_to_begin_and_not_long_for_one_to_end() {
    let mut story = story();
    push_three_megabytes(&mut story);
    story.wait_ms(3);
    assert_eq!(pushes(&mut story), [1]);

    push_three_megabytes(&mut story);
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.wait_ms(60);
    assert_eq!(pushes(&mut story), [2]);
}

#[test]
fn the_next_push_ends_the_wait_and_stays_behind() {
    let mut story = story();
    push_three_megabytes(&mut story);
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.push(&[0], Skip::Nothing).unwrap();
    assert_eq!(pushes(&mut story), [1, 2]);
}
