use embedps_protocol::{PushTag, Refusal, SessionId};

use super::*;
use crate::Outcome;

pub(super) const SAVED: Outcome = Outcome::Saved { index: 9 };

pub(super) fn saved() -> Result<Answer, Decline> {
    Ok(Answer::Saved { claim: super::claim(9), credit_bytes: u64::MAX })
}

#[track_caller]
pub(super) fn tag(sent: &Sent) -> PushTag {
    let Op::Push { tag, .. } = sent.1.op else { panic!("{sent:?}") };
    tag
}

#[track_caller]
pub(super) fn session(sent: &Sent, index: u64) -> Result<Answer, Decline> {
    let Op::OpenSession { key, .. } = sent.1.op else { panic!("{sent:?}") };
    Ok(Answer::Session(SessionId { index, key }))
}

impl Story {
    /// One shard with an open session and this many pushes. Also returns the request that opened it.
    pub(super) fn pushing(pushes: usize, limits: Limits) -> (Self, Sent) {
        let mut story = Self::new(1, limits);
        (0..pushes).for_each(|_| drop(story.push(&[0], Skip::Nothing)));
        let [open] = story.expect();
        story.reply(&open, session(&open, 3));
        (story, open)
    }

    /// Expects an offer, and grants it.
    #[track_caller]
    fn grant(&mut self, credit_bytes: u64) {
        let [offer] = self.expect();
        assert!(matches!(offer.1.op, Op::Offer { .. }), "{offer:?}");
        self.reply(&offer, Ok(Answer::Granted { credit_bytes }));
    }

    fn outcomes(&mut self) -> Vec<Outcome> {
        let reports = self.ended.drain(..).filter_map(|output| match output {
            Output::Pushed(_, report) => Some(report.shards),
            _ => None,
        });
        reports.flatten().map(|(_, outcome)| outcome).collect()
    }
}

#[test]
fn a_pull_waits_for_the_last_saved_push() {
    let (mut story, _) = Story::pushing(2, Limits::default());
    let [first, second] = story.expect();
    story.reply(&second, Ok(Answer::Saved { claim: super::claim(12), credit_bytes: u64::MAX }));
    story.reply(&first, saved());
    story.pull(&[0], Skip::Nothing, FOREVER);
    assert!(
        matches!(&story.expect::<1>()[0].1.op, Op::Pull { claims, .. } if **claims == [super::claim(12)])
    );
}

#[test]
fn a_paused_leader_gets_no_resends_and_its_successor_gets_the_same_tags() {
    let (mut story, _) = Story::pushing(2, Limits::default());
    let old: [_; 2] = story.expect();
    story.pause(&"a".into());
    story.wait_ms(400);
    story.expect::<0>();

    story.leader = LeaderHint { term: 2, node: "c".into() };
    story.wait_ms(40);
    let new: [_; 2] = story.expect();
    assert!(new.iter().all(|sent| sent.0.as_str() == "c"));
    assert_eq!(new.each_ref().map(tag), old.each_ref().map(tag));

    story.reply(&old[0], Err(Decline::NotLeader));
    new.iter().chain(&old).for_each(|sent| story.reply(sent, saved()));
    story.expect::<0>();
    assert_eq!(story.outcomes(), [SAVED, SAVED]);

    story.push(&[0], Skip::Nothing).unwrap();
    story.pause(&"c".into());
    story.wait_ms(60_000);
    story.expect::<1>();
}

#[test]
fn gaps_start_one_new_round_which_tests_the_way_first() {
    let (mut story, _) = Story::pushing(3, Limits::default());
    let old: [_; 3] = story.expect();
    story.reply(&old[1], Err(Decline::Gap));
    story.wait_ms(10);
    let [first] = story.expect();
    assert_eq!(tag(&first), tag(&old[0]));
    story.reply(&old[2], Err(Decline::Gap));
    story.wait_ms(100);
    story.expect::<0>();

    story.reply(&first, saved());
    let tags = story.expect::<2>().each_ref().map(tag);
    assert_eq!(tags.map(|tag| (tag.sequence, tag.answered_below)), [(1, 1), (2, 1)]);
}

#[test]
fn a_lost_answer_is_asked_for_again_while_later_ones_keep_coming() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    story.expect::<1>();
    let mut tags = Vec::new();
    for _ in 0..12 {
        story.push(&[0], Skip::Nothing).unwrap();
        for sent in story.take() {
            tags.push(tag(&sent));
            story.reply(&sent, saved());
        }
        story.wait_ms(100);
    }
    let again = tags.iter().position(|tag| tag.sequence == 0).unwrap();
    assert!(tags[..again].iter().all(|tag| tag.answered_below == 0));
    assert_eq!(story.outcomes().len(), 13);
}

#[test]
fn no_copy_joins_a_push_that_still_waits_for_a_slow_link() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.pause(&first.0);
    story.wait_ms(160);
    let earlier_probe = story.swallowed.pop().unwrap();
    story.push(&[0], Skip::Nothing).unwrap();
    let [second] = story.expect();

    // What was ahead of the second push gets through, so the node does not look silent.
    story.wait_ms(10_000);
    story.reply(&first, saved());
    story.wait_ms(10_000);
    story.reply(&earlier_probe, Ok(Answer::Done));
    story.wait_ms(10_000);
    story.reply(&earlier_probe, Ok(Answer::Done));
    story.expect::<0>();

    // Once it has arrived, the shard gets time to save it. Only then is it taken for lost.
    story.running = NODES.to_vec();
    story.wait_ms(490);
    story.expect::<0>();
    story.wait_ms(1000);
    assert_eq!(tag(&story.expect::<1>()[0]).sequence, tag(&second).sequence);
}

#[test]
fn a_lost_push_is_sent_again_after_a_second_and_then_at_least_every_four() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    for wait_ms in [1200, 2200, 4200, 4200, 4200] {
        story.expect::<1>();
        story.wait_ms(wait_ms);
    }
    story.expect::<1>();
}

#[test]
fn a_lost_connection_is_not_waited_out() {
    let (mut story, _) = Story::pushing(2, Limits::default());
    let old: [_; 2] = story.expect();
    story.disconnect(&"a".into());
    assert_eq!(story.expect::<2>().each_ref().map(tag), old.each_ref().map(tag));
}

#[test]
fn a_connection_that_keeps_breaking_is_tested_with_one_push() {
    let (mut story, _) = Story::pushing(3, Limits::default());
    story.expect::<3>();
    let copies = [(); 4].map(|()| {
        story.disconnect(&"a".into());
        story.wait_ms(250);
        story.take().len()
    });
    assert_eq!(copies, [3, 1, 1, 1]);
}

#[test]
fn when_a_session_ends_what_was_ever_sent_is_in_doubt_and_the_rest_moves_on() {
    let (mut story, old_open) = Story::pushing(3, Limits { in_flight_bytes: 500, ..Limits::default() });
    let [first, second] = story.expect();
    // The second push has not been sent in the attempt that learns of the end.
    story.reply(&first, Err(Decline::Busy));
    story.wait_ms(10);
    story.grant(0);
    let [again] = story.expect();
    let ended = Answer::SessionEnded { session: tag(&again).session, recovered: None };
    story.reply(&again, Ok(ended.clone()));
    assert_eq!(story.outcomes(), [Outcome::InDoubt, Outcome::InDoubt]);

    let [open] = story.expect();
    story.reply(&old_open, session(&old_open, 3));
    story.expect::<0>();
    story.reply(&open, session(&open, 20));
    story.grant(0);
    let [third] = story.expect();
    assert_eq!((tag(&third).session.index, tag(&third).sequence), (20, 0));
    story.reply(&second, Ok(ended));
    story.reply(&third, saved());
    assert_eq!(story.outcomes(), [SAVED]);
}

#[test]
fn only_a_push_first_sent_after_recover_is_sent_again_in_a_new_session() {
    for (recovered_ms, outcomes) in [(5, vec![Outcome::InDoubt]), (50, Vec::new())] {
        let (mut story, _) = Story::pushing(1, Limits::default());
        let [first] = story.expect();
        story.wait_ms(10);
        let at_least = std::time::Duration::from_millis(recovered_ms);
        let recovered = Some(embedps_protocol::HistoryAge { history: Default::default(), at_least });
        story.reply(&first, Ok(Answer::SessionEnded { session: tag(&first).session, recovered }));
        assert_eq!(story.outcomes(), outcomes);
        assert_eq!(story.take().len(), 1 - outcomes.len());
    }
}

#[test]
fn a_refusal_uses_up_its_sequence_number() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.reply(&first, Ok(Answer::Refused(Refusal::OutOfMemory)));
    assert_eq!(story.outcomes(), [Outcome::Refused(Refusal::OutOfMemory)]);
    story.push(&[0], Skip::Nothing).unwrap();
    assert_eq!(tag(&story.expect::<1>()[0]).sequence, 1);
}

#[test]
fn a_full_window_stops_the_whole_push_but_not_other_shards() {
    let by_size = Limits { window_bytes: 1, ..Limits::default() };
    let by_total = Limits { total_window_bytes: 1, ..Limits::default() };
    let by_count = Limits { max_unacknowledged: 1, ..Limits::default() };
    for limits in [by_size, by_total, by_count] {
        let mut story = Story::new(2, limits);
        assert_eq!(story.push(&[0], Skip::Nothing), Ok(vec![]));
        story.wait_ms(50);
        for skip in [Skip::Nothing, Skip::Unavailable] {
            let result = story.push(&[0, 1], skip);
            assert!(matches!(result, Err(Error::Unavailable(full)) if full.len() == 1));
        }
        assert_eq!(story.core.stats().pushes, 1);
        assert_eq!(story.push(&[0, 1], Skip::Full), Ok(vec![0]));
        assert_eq!(story.core.stats().pushes, 2);
    }
}

#[test]
fn closing_tells_the_sent_from_the_unsent() {
    let (mut story, _) = Story::pushing(2, Limits { in_flight_bytes: 1, ..Limits::default() });
    story.expect::<1>();
    story.core.close(story.now);
    story.settle();
    assert!(matches!(story.outcomes()[..], [Outcome::InDoubt, Outcome::Refused(_)]));
    let [close] = story.expect();
    assert!(matches!(close.1.op, Op::CloseSession { .. }) && !story.core.is_closed());
    story.reply(&close, Ok(Answer::Done));
    assert!(story.core.is_closed());
    assert_eq!(story.push(&[0], Skip::Nothing), Err(Error::Closed));
}

/// The shard answers one push for every `pushes` that the worker tries, `step_ms` apart.
/// Returns how many were admitted before each answer, and the most that were unacknowledged.
fn outrun(story: &mut Story, step_ms: u64, pushes: usize, answers: usize) -> (Vec<usize>, u64) {
    let (mut admitted, mut most, mut sent) = (Vec::new(), 0, Vec::new());
    for _ in 0..answers {
        let tries = (0..pushes).map(|_| {
            story.wait_ms(step_ms);
            story.push(&[0], Skip::Nothing)
        });
        admitted.push(tries.flatten().count());
        most = most.max(story.core.stats().unacknowledged_pushes);
        sent.extend(story.take());
        story.reply(&sent.remove(0), saved());
    }
    (admitted, most)
}

#[test]
fn a_worker_that_outruns_its_shard_is_slowed_at_once_and_evenly() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let (admitted, most) = outrun(&mut story, 10, 20, 31);
    assert_eq!((admitted[0], &admitted[1..], most), (15, &[1; 30][..], 16));
}

#[test]
fn the_standard_job_is_not_slowed_by_an_election_and_a_worker_with_short_steps_is() {
    let admitted_in_1500_ms = |step_ms| {
        let (mut story, _) = Story::pushing(1, Limits::default());
        outrun(&mut story, step_ms, 0, 1);
        outrun(&mut story, step_ms, 1500 / step_ms as usize, 1).0[0]
    };
    assert_eq!([100, 10].map(admitted_in_1500_ms), [15, 16]);
}

#[test]
fn each_table_has_its_own_count_and_bulk_loads_have_none() {
    let (mut story, _) = Story::pushing(2, Limits { max_unacknowledged: 2, ..Limits::default() });
    let (first, second, map) = (table(1, 1), table(2, 1), story.routes());
    let gradients = |table| Gradients { table, ids: &[7], values: &[1.0] };
    let mut is_taken = |plan: Result<_, _>| story.core.push(story.now, &plan.unwrap(), Skip::Nothing).is_ok();
    assert!(!is_taken(PushPlan::new(&map, &[gradients(&second), gradients(&first)])));
    assert!((0..50).all(|_| is_taken(PushPlan::edit(&map, &second, &[7], crate::Edit::Weights(&[1.0])))));
    assert!(is_taken(PushPlan::edit(&map, &first, &[7], crate::Edit::Delete)));
    assert_eq!([(); 3].map(|()| is_taken(PushPlan::new(&map, &[gradients(&second)]))), [true, true, false]);
}

#[test]
fn a_push_that_may_skip_waits_at_the_bound_until_the_shard_is_unavailable() {
    let (mut story, _) = Story::pushing(16, Limits::default());
    story.wait_ms(1990);
    assert!(matches!(story.push(&[0], Skip::Unavailable), Err(Error::Unavailable(_))));
    story.wait_ms(10);
    assert_eq!(story.push(&[0], Skip::Unavailable), Ok(vec![0]));
}

#[test]
fn a_part_that_exceeds_the_standing_grant_is_offered_and_is_not_in_doubt_until_it_is_sent() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.reply(&first, Ok(Answer::Saved { claim: super::claim(9), credit_bytes: 100 }));
    (0..4).for_each(|_| drop(story.push(&[0], Skip::Nothing)));
    story.grant(600);
    let sent: [_; 2] = story.expect();
    assert_eq!(sent.each_ref().map(|sent| tag(sent).sequence), [1, 2]);
    for sent in &sent {
        story.reply(sent, Ok(Answer::Saved { claim: super::claim(9), credit_bytes: 100 }));
    }
    assert!(matches!(story.expect::<1>()[0].1.op, Op::Offer { .. }));
    story.core.close(story.now);
    story.settle();
    assert!(matches!(story.outcomes()[..], [SAVED, SAVED, SAVED, Outcome::Refused(_), Outcome::Refused(_)]));
}

#[test]
fn a_standing_grant_expires_in_a_crowd() {
    let is_offered = [(3000, 900), (3000, 1100), (30, 60_000)].map(|(clients, idle_ms)| {
        let (mut story, _) = Story::pushing(1, Limits::default());
        let [first] = story.expect();
        story.clients = clients;
        story.reply(&first, saved());
        story.wait_ms(idle_ms);
        let (ids, values) = (&Vec::from_iter(0..20_000), &vec![1.0; 20_000]);
        let plan = PushPlan::new(&story.routes(), &[Gradients { table: &table(1, 1), ids, values }]).unwrap();
        story.core.push(story.now, &plan, Skip::Nothing).unwrap();
        story.settle();
        matches!(story.expect::<1>()[0].1.op, Op::Offer { .. })
    });
    assert_eq!(is_offered, [false, true, false]);
}

#[test]
fn small_parts_that_have_queued_share_one_offer() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.reply(&first, Ok(Answer::Saved { claim: super::claim(9), credit_bytes: 0 }));
    (0..5).for_each(|_| drop(story.push(&[0], Skip::Nothing)));
    story.grant(0);
    let [second] = story.expect();
    story.reply(&second, Ok(Answer::Saved { claim: super::claim(9), credit_bytes: 0 }));
    story.push(&[0], Skip::Nothing).unwrap();
    story.grant(0);
    assert_eq!(story.expect::<4>().each_ref().map(|sent| tag(sent).sequence), [2, 3, 4, 5]);
}

#[test]
fn an_offer_is_made_again_as_soon_as_the_leader_asks() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.reply(&first, Ok(Answer::Saved { claim: super::claim(9), credit_bytes: 0 }));
    story.push(&[0], Skip::Nothing).unwrap();
    for _ in 0..10 {
        let [offer] = story.expect();
        story.reply(&offer, Ok(Answer::OfferAgain));
    }
    story.grant(0);
    assert_eq!(tag(&story.expect::<1>()[0]).sequence, 1);
}

#[test]
fn a_leader_that_stays_busy_is_sent_ever_fewer_copies_and_its_successor_one_soon() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let mut copies = 0;
    for _ in 0..3000 {
        for sent in story.take() {
            story.reply(&sent, Err(Decline::Busy));
            copies += 1;
        }
        story.wait_ms(10);
    }
    assert!((8..=24).contains(&copies), "{copies} copies in 30 s");

    // The news comes with the answer to a pull.
    story.leader = LeaderHint { term: 2, node: "b".into() };
    story.pull(&[0], Skip::Nothing, FOREVER);
    let pull = story.take().pop().unwrap();
    story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
    story.wait_ms(200);
    assert_eq!(story.expect::<1>()[0].0, "b".into());
}

/// The push is old because there was no leader, which says nothing about how busy the leader is.
#[test]
fn one_busy_answer_after_an_outage_costs_only_a_short_pause() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    story.wait_ms(10_000);
    story.take().iter().for_each(|sent| story.reply(sent, Err(Decline::Busy)));
    let mut waited_ms = 0;
    while story.take().is_empty() {
        story.wait_ms(10);
        waited_ms += 10;
    }
    assert!((10..=250).contains(&waited_ms), "paused for {waited_ms} ms");
}

#[test]
fn a_client_that_only_pushes_finds_the_successor_of_a_busy_leader_that_died() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    for step in 0.. {
        let sent = story.take();
        sent.iter().for_each(|sent| story.reply(sent, Err(Decline::Busy)));
        if step > 2000 && !sent.is_empty() {
            break;
        }
        story.wait_ms(10);
    }
    story.running.retain(|node| *node != "a");
    story.leader = LeaderHint { term: 2, node: "b".into() };
    story.elect(0, &story.leader.clone());
    let mut waited_ms = 0;
    while !story.take().iter().any(|sent| sent.0 == "b".into()) && waited_ms < 20_000 {
        story.wait_ms(10);
        waited_ms += 10;
    }
    assert!(waited_ms <= 1500, "found it after {waited_ms} ms");
}

#[test]
fn a_deletion_of_any_size_is_one_part_and_is_packed_only_where_that_can_help() {
    let mut story = Story::new(1, Limits::default());
    let small = embedps_protocol::NodeInfo::new(String::new(), 32 << 20);
    story.map.nodes.extend(NODES.map(|node| (node.into(), small.clone())));
    let map = story.routes();
    // What a full node takes, what only one with room takes, and what none takes.
    let bytes_per_id = [160_000, 168_000, 700_000].map(|count| {
        let ids = Vec::from_iter((0..count).rev());
        let mut plan = PushPlan::edit(&map, &table(1, 1), &ids, crate::Edit::Delete).unwrap();
        plan.pack_deletion(&map);
        let [(_, part)] = &plan.parts[..] else { panic!("it is in pieces") };
        (part.len() - embedps_table::batch::HEADER_BYTES) as f64 / count as f64
    });
    assert_eq!(bytes_per_id, [8.0, 1.0, 1.0]);
}
