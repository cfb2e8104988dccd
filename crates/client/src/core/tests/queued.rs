//! A pull that a node has put in line.

use super::*;

fn queued(ms: u64) -> Result<Answer, Decline> {
    Ok(Answer::Queued { wait: Duration::from_millis(ms) })
}

fn pull(story: &mut Story, is_default: bool, timeout_ms: u64) -> Sent {
    let ids = story.ids(&[0]);
    let plan = PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids: &ids }]).unwrap();
    let patience = if is_default { Patience::WhileServing } else { Patience::Within };
    story.core.pull(story.now, &plan, Skip::Nothing, patience(Duration::from_millis(timeout_ms)));
    story.settle();
    let [sent] = story.expect();
    sent
}

#[track_caller]
fn assert_cancels((node, cancel): &Sent, pull: &Sent) {
    assert_eq!((node, cancel.id, &cancel.op), (&pull.0, pull.1.id, &Op::CancelPull));
}

#[test]
fn it_sends_nothing_until_its_node_breaks_its_word_and_then_goes_elsewhere() {
    let mut story = Story::new(1, Limits::default());
    let first = pull(&mut story, false, 60_000);
    story.pause(&first.0);
    for _ in 0..3 {
        story.reply(&first, queued(5000));
        story.wait_ms(4990);
    }
    assert!(story.take().is_empty() && story.swallowed.is_empty());
    story.wait_ms(11);
    let [second] = story.expect();
    assert_ne!(second.0, first.0);
    story.reply(&second, queued(5000));
    assert_cancels(&story.expect::<1>()[0], &first);
}

#[test]
fn it_goes_elsewhere_once_a_witness_misses_its_node_and_a_probe_is_ignored() {
    for clients in [65, 3000] {
        let mut story = Story::new(1, Limits::default());
        story.clients = clients;
        let first = pull(&mut story, false, 60_000);
        story.reply(&first, queued(12_000));
        story.pause(&first.0);
        story.wait_ms(600);
        story.report_silent(&first.0);
        story.wait_ms(199);
        assert!(story.take().is_empty());
        story.wait_ms(2);
        let [cancel, second] = story.expect();
        assert_cancels(&cancel, &first);
        assert!(second.0 != first.0 && matches!(second.1.op, Op::Pull { hedge: false, .. }));
    }
}

#[test]
fn it_keeps_its_place_if_the_witness_is_wrong_and_later_asks_the_other() {
    let mut story = Story::new(1, Limits::default());
    let first = pull(&mut story, false, 60_000);
    story.reply(&first, queued(12_000));
    let witness = story.report_silent(&first.0);
    story.wait_ms(999);
    assert!(story.watches.is_empty());
    story.wait_ms(2);
    assert_ne!(story.report_silent(&first.0), witness);
    story.wait_ms(10_000);
    assert!(story.take().is_empty());
}

#[test]
fn one_question_serves_all_pulls_until_its_connection_ends_and_a_short_wait_needs_none() {
    let mut story = Story::new(1, Limits::default());
    for (wait_ms, questions) in [(500, 0), (5000, NODES.len())] {
        for _ in 0..50 {
            let sent = pull(&mut story, false, 60_000);
            story.reply(&sent, queued(wait_ms));
            story.reply(&sent, Ok(Answer::Rows(vec![0; 4].into())));
        }
        assert_eq!(story.watches.len(), questions);
    }
    let last = pull(&mut story, false, 60_000);
    story.reply(&last, queued(5000));
    story.watches.retain(|(_, it)| it.op == Op::Watch { node: last.0.clone() });
    let (witness, _) = story.watches.remove(0);
    story.disconnect(&witness);
    assert_ne!(story.report_silent(&last.0), witness);
}

#[test]
fn it_goes_elsewhere_at_once_if_its_connection_ends() {
    let mut story = Story::new(1, Limits::default());
    let first = pull(&mut story, false, 60_000);
    story.reply(&first, queued(5000));
    story.disconnect(&first.0);
    assert!(matches!(story.expect(), [(node, Request { op: Op::Pull { .. }, .. })] if node != first.0));
}

#[test]
fn a_hedge_that_crossed_the_notice_is_cancelled_and_so_is_a_pull_that_another_node_has_served() {
    for is_served in [false, true] {
        let mut story = Story::new(1, Limits::default());
        let first = pull(&mut story, false, 60_000);
        story.wait_ms(25);
        let [hedge] = story.expect();
        story.reply(&first, queued(5000));
        story.reply(&hedge, if is_served { Ok(Answer::Rows(vec![0; 4].into())) } else { queued(5000) });
        assert_cancels(&story.expect::<1>()[0], if is_served { &first } else { &hedge });
    }
}

#[test]
fn after_a_late_notice_the_next_pull_waits_as_long_for_its_own() {
    let mut story = Story::new(1, Limits::default());
    story.clients = 3000;
    let first = pull(&mut story, false, 60_000);
    story.now = story.now + Duration::from_secs(1);
    story.reply(&first, queued(5000));
    story.reply(&first, Ok(Answer::Rows(vec![0; 4].into())));
    let next = pull(&mut story, false, 60_000);
    story.pause(&next.0);
    story.wait_ms(1990);
    assert!(story.take().is_empty() && story.swallowed.is_empty());
    story.wait_ms(20);
    assert_eq!(story.take().len(), 1);
}

#[test]
fn a_timeout_that_nobody_chose_begins_anew_with_each_notice() {
    let mut story = Story::new(1, Limits::default());
    let first = pull(&mut story, true, 30_000);
    story.reply(&first, queued(5000));
    for _ in 0..10 {
        story.wait_ms(4000);
        story.reply(&first, queued(5000));
    }
    story.wait_ms(29_990);
    assert!(story.ended.is_empty());
    story.wait_ms(20);
    assert_eq!(story.ended.len(), 1);
}

#[test]
fn it_ends_at_a_chosen_timeout_and_outlasts_another_only_while_it_is_in_line() {
    for is_default in [false, true] {
        let mut story = Story::new(1, Limits::default());
        let first = pull(&mut story, is_default, 1000);
        story.reply(&first, queued(5000));
        story.wait_ms(1001);
        assert_eq!(story.ended.is_empty(), is_default);
        if !is_default {
            assert_cancels(&story.take()[0], &first);
        }
        story.wait_ms(12_000);
        assert!(matches!(&story.ended[..], [Output::Pulled(_, Ok(pulled))] if pulled.outages.len() == 1));
    }
}

#[test]
fn a_full_line_renews_a_default_timeout_and_a_shard_that_is_behind_does_not() {
    for decline in [Decline::Busy, Decline::Behind] {
        let mut story = Story::new(1, Limits::default());
        let first = pull(&mut story, true, 1000);
        story.sent.push(first);
        for _ in 0..500 {
            story.take().iter().for_each(|sent| story.reply(sent, Err(decline.clone())));
            story.wait_ms(10);
        }
        assert_eq!(story.ended.is_empty(), decline == Decline::Busy);
    }
}
