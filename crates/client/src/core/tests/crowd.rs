//! Among thousands, a client may seldom probe a node, and a probe names the leader of only one shard.

use embedps_protocol::SessionId;

use super::*;

/// Between two probes of one node, among 3,000 clients.
const PERIOD_MS: u64 = 6000;
const TURN_MS: u64 = 5 * PERIOD_MS;
/// For the next search after a probe has become possible.
const SLACK_MS: u64 = 1000;

/// `a` leads all shards, and dies with a push for each. Half a second later `b` leads those that are `elected`.
/// Returns how long it is until they have all been sent to `b`.
fn fail_over_ms(shards: u32, has_news: bool, elected: impl Fn(u32) -> bool) -> u64 {
    let mut story = Story::new(shards, Limits::default());
    story.clients = 3000;
    story.push(&Vec::from_iter(0..shards), Skip::Nothing).unwrap();
    while let opens @ [_, ..] = &story.take()[..] {
        for open in opens {
            let Op::OpenSession { key, .. } = open.1.op else { continue };
            story.reply(open, Ok(Answer::Session(SessionId { index: 1, key })));
        }
    }
    story.running.clear();
    story.disconnect(&"a".into());

    let mut awaited = Vec::from_iter((0..shards).filter(|shard| elected(*shard)));
    for ms in (0..120_000).step_by(10) {
        for sent in std::mem::take(&mut story.swallowed).into_iter().filter(|sent| sent.0 != "a".into()) {
            let Op::FindLeader { shard } = sent.1.op else { continue };
            let (term, node) = if ms >= 500 && elected(shard.0) { (2, "b") } else { (1, "a") };
            story.leader = LeaderHint { term, node: node.into() };
            story.reply(&sent, Ok(Answer::Done));
        }
        for shard in awaited.iter().filter(|_| has_news && ms == 500) {
            story.elect(*shard, &LeaderHint { term: 2, node: "b".into() });
        }
        for (node, request) in story.take() {
            awaited.retain(|shard| node != "b".into() || request.op.relayable_to() != Some(ShardId(*shard)));
        }
        if awaited.is_empty() {
            return ms;
        }
        story.wait_ms(10);
    }
    panic!("the leaders of shards {awaited:?} are never found");
}

#[test]
fn the_heirs_to_all_shards_of_a_dead_node_are_found_as_soon_as_they_are_elected() {
    assert_eq!(fail_over_ms(32, true, |_| true), 500);
}

#[test]
fn the_heir_to_a_second_leader_that_hangs_is_found_at_once() {
    let (mut story, _) = behind_a_push(3000);
    for (term, node) in [(2, "b"), (3, "c")] {
        story.wait_ms(SLACK_MS);
        let heir = LeaderHint { term, node: node.into() };
        story.elect(0, &heir);
        // A follower tells of one election for each question.
        story.enquiries.clear();
        story.running.retain(|it| *it != node);
        story.leader = heir;
        assert!(story.take().iter().any(|(to, _)| *to == node.into()), "the push is not sent to {node}");
    }
}

#[test]
fn heirs_that_do_not_say_so_are_found_in_one_period() {
    let took_ms = fail_over_ms(32, false, |_| true);
    assert!(took_ms <= PERIOD_MS + SLACK_MS, "{took_ms} ms");
}

#[test]
fn a_crowd_whose_pushes_are_late_asks_for_the_map_no_more_often_than_it_probes() {
    let mut story = Story::new(1, Limits::default());
    (story.clients, story.map.version) = (3000, 2);
    story.map.shards[0].members.voters.truncate(1);
    story.map.shards[0].target.truncate(1);
    story.push(&[0], Skip::Nothing).unwrap();
    story.wait_ms(PERIOD_MS);
    story.running.clear();
    story.wait_ms(3 * TURN_MS + PERIOD_MS);
    story.swallowed.clear();
    story.wait_ms(2 * PERIOD_MS);
    let maps = story.swallowed.iter().filter(|(_, it)| matches!(it.op, Op::WorkerMap { .. })).count();
    assert!((1..=2).contains(&maps), "{maps} maps");
}

#[test]
fn a_crowd_whose_pulls_are_all_late_does_not_send_each_to_every_replica() {
    let mut story = Story::new(3, Limits::default());
    story.clients = 3000;
    story.running.clear();
    let mut sent = 0;
    for wait_ms in [0, 200, 200, 200, 200, 200] {
        story.pull(&[0, 1, 2], Skip::Nothing, FOREVER);
        story.wait_ms(wait_ms);
        for copy in story.take() {
            story.reply(&copy, Ok(Answer::Rows(vec![0; 4].into())));
            sent += 1;
        }
        story.wait_ms(PERIOD_MS);
    }
    assert!(sent <= 7 * 3, "{sent} parts for six pulls");
}

#[test]
fn a_crowd_hedges_ever_more_rarely_while_saturated_nodes_decline_that() {
    let mut story = Story::new(1, Limits::default());
    story.clients = 3000;
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.wait_ms(1100);
    story.take().iter().skip(1).for_each(|hedge| story.reply(hedge, Err(Decline::Busy)));
    let mut hedges = 0;
    for _ in 0..1000 {
        story.wait_ms(10);
        for hedge in story.take() {
            story.reply(&hedge, Err(Decline::Busy));
            hedges += 1;
        }
    }
    assert!((1..=3).contains(&hedges), "{hedges} hedges");
}

#[test]
fn shards_that_stay_without_a_leader_do_not_use_up_the_probes_of_another() {
    for elected in 0..8 {
        let took_ms = fail_over_ms(8, false, |shard| shard == elected);
        assert!(took_ms <= 8 * (PERIOD_MS + SLACK_MS), "{took_ms} ms");
    }
}

/// Of a thousand keys for each shard.
fn pull_many(story: &mut Story) {
    let ids = &Vec::from_iter(0..1000 * story.map.shards.len() as u64);
    let plan = PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids }]).unwrap();
    story.core.pull(story.now, &plan, Skip::Nothing, FOREVER);
    story.settle();
}

/// Declines all that is sent for so long, each after `delay_ms`, and returns it.
fn decline_for(story: &mut Story, ms: u64, delay_ms: u64) -> Vec<Sent> {
    let mut declined = Vec::new();
    for _ in 0..ms / delay_ms {
        let sent = story.take();
        story.wait_ms(delay_ms);
        sent.iter().for_each(|sent| story.reply(sent, Err(Decline::Behind)));
        declined.extend(sent);
    }
    declined
}

fn keys_in((_, request): &Sent) -> usize {
    let Op::Pull { keys, .. } = &request.op else { panic!("{request:?}") };
    embedps_table::batch::sections(keys).flatten().map(|section| section.ids.len()).sum()
}

#[test]
fn a_pull_that_all_have_declined_asks_for_one_key_until_that_is_served() {
    let mut story = Story::new(1, Limits::default());
    pull_many(&mut story);
    let keys = Vec::from_iter(decline_for(&mut story, 3000, 1).iter().map(keys_in));
    assert!(keys[..3] == [1000; 3] && keys.len() > 30 && keys[3..].iter().all(|it| *it == 1), "{keys:?}");
    while story.sent.is_empty() {
        story.wait_ms(1);
    }
    for keys in [1, 1000] {
        let [sent] = story.expect();
        assert!(story.ended.is_empty() && keys_in(&sent) == keys);
        story.reply(&sent, Ok(Answer::Rows(vec![0; 4 * keys].into())));
    }
    assert!(matches!(&story.ended[..], [Output::Pulled(_, Ok(it))] if it.rows[&ShardId(0)].len() == 4000));
}

#[test]
fn a_crowd_backs_off_from_a_shard_that_declines() {
    for (is_pull, most) in [(true, 3 * 15), (false, 15)] {
        let mut story = Story::new(1, Limits::default());
        story.clients = 400;
        if is_pull {
            pull_many(&mut story);
        } else {
            story.push(&[0], Skip::Nothing).unwrap();
        }
        decline_for(&mut story, 10_000, 1);
        let tries = decline_for(&mut story, 30_000, 1).len();
        assert!((most / 4..=most).contains(&tries), "{tries} tries, where {most} are allowed");
    }
}

#[test]
fn while_declines_come_late_the_tries_of_a_wide_pull_are_a_trickle() {
    let mut story = Story::new(48, Limits::default());
    pull_many(&mut story);
    decline_for(&mut story, 10_000, 250);
    story.running.clear();
    decline_for(&mut story, 10_000, 250);
    let tries = decline_for(&mut story, 10_000, 250).len();
    assert!((10..=60).contains(&tries), "{tries} tries");
}

#[test]
fn a_worker_in_a_crowd_that_has_been_idle_is_slow_to_probe_for_a_pull() {
    let probes = [(3000, 500), (3000, 5000), (30, 5000)].map(|(clients, idle_ms)| {
        let mut story = Story::new(1, Limits::default());
        story.clients = clients;
        story.pull(&[0], Skip::Nothing, FOREVER);
        let [first] = story.expect();
        story.reply(&first, Ok(Answer::Rows(vec![0; 4].into())));
        story.wait_ms(idle_ms);
        story.running.clear();
        story.pull(&[0], Skip::Nothing, FOREVER);
        story.wait_ms(500);
        !story.swallowed.is_empty()
    });
    assert_eq!(probes, [true, false, true]);
}

#[test]
fn a_crowd_that_waits_for_the_catalog_asks_one_follower_once_and_nothing_else() {
    let mut story = Story::new(1, Limits::default());
    story.clients = 3000;
    story.pull(&[0], Skip::Nothing, FOREVER);
    let [pull] = story.expect();
    story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
    story.running.clear();
    story.core.table(story.now, TableCall::List, FOREVER);
    story.settle();
    story.wait_ms(TURN_MS / 2 - SLACK_MS);
    story.expect::<1>();
    assert!(matches!(&story.swallowed[..], [(heir, _)] if *heir != "a".into()));
    story.wait_ms(SLACK_MS);
    assert_eq!(story.take().len(), 1, "a request that was lost is sent again");
}

/// A push has waited for three seconds for the grant of a leader with so many clients.
fn behind_a_push(clients: u32) -> (Story, Sent) {
    let mut story = Story::new(1, Limits { first_credit_bytes: 0, ..Limits::default() });
    story.clients = clients;
    story.push(&[0], Skip::Nothing).unwrap();
    let [open] = story.expect();
    story.reply(&open, super::pushes::session(&open, 1));
    let [push] = story.expect();
    story.wait_ms(3000);
    story.take();
    (story, push)
}

fn pull_patiently(story: &mut Story, is_lookup: bool) -> CallId {
    let (map, keys) = (story.routes(), [Keys { table: &table(1, 1), ids: &[0] }]);
    let plan = if is_lookup { PullPlan::lookup(&map, &keys) } else { PullPlan::new(&map, &keys) }.unwrap();
    let call =
        story.core.pull(story.now, &plan, Skip::Nothing, Patience::WhileServing(Duration::from_secs(20)));
    story.settle();
    call
}

#[test]
fn only_a_crowds_patient_pull_waits_for_its_push_and_only_until_that_is_granted() {
    for (clients, is_lookup) in [(30, false), (3000, true)] {
        let (mut story, _) = behind_a_push(clients);
        pull_patiently(&mut story, is_lookup);
        story.expect::<1>();
    }
    let (mut story, push) = behind_a_push(3000);
    pull_patiently(&mut story, false);
    story.save_for_others(10, 1);
    story.expect::<0>();
    story.reply(&push, Ok(Answer::Granted { credit_bytes: 0 }));
    let [push, pull] = story.expect();
    story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
    story.wait_ms(3000);
    pull_patiently(&mut story, false);
    story.expect::<1>();

    // The line was long, so the next pull waits from the start.
    story.reply(&push, Ok(Answer::Saved { claim: claim(9), credit_bytes: 0 }));
    story.push(&[0], Skip::Nothing).unwrap();
    pull_patiently(&mut story, false);
    assert!(matches!(story.expect::<1>()[0].1.op, Op::Offer { .. }));
}

#[test]
fn a_pull_is_held_only_while_the_shard_makes_progress_and_can_be_cancelled() {
    let (mut story, _) = behind_a_push(3000);
    let [cancelled, kept] = [(); 2].map(|()| pull_patiently(&mut story, false));
    story.core.cancel(cancelled);
    story.save_for_others(28, 1);
    story.expect::<0>();
    story.running.clear();
    story.wait_ms(16_000);
    story.sent.retain(|(_, it)| !matches!(it.op, Op::Barrier { .. }));
    story.expect::<1>();
    story.wait_ms(4000);
    assert!(matches!(story.ended[..], [Output::Pulled(call, _)] if call == kept));

    let (mut story, _) = behind_a_push(3000);
    pull_patiently(&mut story, false);
    story.core.close(story.now);
    story.settle();
    assert!(story.ended.iter().any(|it| matches!(it, Output::Pulled(_, Err(Error::Closed)))));
}

#[test]
fn a_push_in_a_crowds_line_costs_one_question_in_two_turns() {
    let (mut story, _) = behind_a_push(3000);
    assert_eq!(story.enquiries.len(), 1);
    story.running.clear();
    story.wait_ms(2 * TURN_MS - 3000 - SLACK_MS);
    assert!(story.swallowed.is_empty() && story.sent.is_empty());
}

#[test]
fn a_crowd_asks_for_an_heir_as_it_opens_its_session_and_not_again_for_its_first_push() {
    let mut story = Story::new(1, Limits { first_credit_bytes: 0, ..Limits::default() });
    story.clients = 3000;
    story.pull(&[0], Skip::Nothing, FOREVER);
    let [pull] = story.expect();
    story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
    story.push(&[0], Skip::Nothing).unwrap();
    let [open] = story.expect();
    assert_eq!(story.enquiries.len(), 1);
    story.reply(&open, super::pushes::session(&open, 1));
    story.running.clear();
    story.wait_ms(TURN_MS);
    assert!(story.swallowed.is_empty());
}

#[test]
fn a_crowds_first_pull_is_neither_hedged_nor_timed_out_while_its_rows_keep_coming() {
    let mut story = Story::new(8, Limits::default());
    story.clients = 3000;
    story.core.table(story.now, TableCall::List, FOREVER);
    story.settle();
    let [look] = story.expect();
    story.reply(&look, Ok(story.whole_map()));
    story.running.clear();
    let ids = story.ids(&Vec::from_iter(0..8));
    let plan = PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids: &ids }]).unwrap();
    story.core.pull(story.now, &plan, Skip::Nothing, Patience::WhileServing(Duration::from_secs(30)));
    story.settle();
    for part in story.expect::<8>() {
        story.wait_ms(5000);
        story.reply(&part, Ok(Answer::Rows(vec![0; 4].into())));
    }
    assert!(story.sent.is_empty() && story.swallowed.is_empty());
    assert!(matches!(story.ended.last(), Some(Output::Pulled(_, Ok(it))) if it.rows.len() == 8));
}

#[test]
fn a_pull_that_is_held_does_not_wait_for_later_pushes() {
    let (mut story, offer) = behind_a_push(3000);
    story.reply(&offer, Ok(Answer::Granted { credit_bytes: 0 }));
    let [first] = story.expect();
    story.push(&[0], Skip::Nothing).unwrap();
    pull_patiently(&mut story, false);
    story.reply(&first, Ok(Answer::Saved { claim: claim(9), credit_bytes: 0 }));
    let [offer] = story.expect();
    story.push(&[0], Skip::Nothing).unwrap();
    story.reply(&offer, Ok(Answer::Granted { credit_bytes: 0 }));
    assert!(matches!(story.expect::<2>()[1].1.op, Op::Pull { .. }));
}
