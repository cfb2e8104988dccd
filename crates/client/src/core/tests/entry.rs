use std::collections::BTreeSet;

use embedps_protocol::{NodeInfo, SessionId};

use super::*;

const SHARDS: [u32; 12] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
const WIDE_NODES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

impl Story {
    /// Four replica sets of three nodes, each of which leads one shard. Every shard has an open session.
    fn wide() -> Self {
        Self::wide_with(&SHARDS)
    }

    /// The same sets, each with a quarter of these shards.
    fn wide_with(shards: &[u32]) -> Self {
        let mut story = Self::new(shards.len() as u32, Limits::default());
        let info = NodeInfo::new(String::new(), u64::MAX);
        story.map.nodes = WIDE_NODES.iter().map(|node| ((*node).into(), info.clone())).collect();
        for (shard, placement) in story.map.shards.iter_mut().enumerate() {
            placement.target = (0..3).map(|at| WIDE_NODES[at * 4 + shard / 3 % 4].into()).collect();
            placement.target.rotate_left(shard % 3);
            let voters = placement.members.voters.iter_mut().zip(&placement.target);
            voters.for_each(|(voter, node)| voter.node = node.clone());
        }
        // Term 0 replaces no guess, so each shard keeps the leader that the map gives it.
        (story.running, story.leader.term) = (WIDE_NODES.to_vec(), 0);
        story.core = Core::new(vec!["a".into()], Limits { relay_sets: 4, ..Limits::default() }, 1, story.now);
        story.settle();
        story.push(shards, Skip::Nothing).unwrap();
        for open in story.take() {
            let Op::OpenSession { key, .. } = open.1.op else { panic!("{open:?}") };
            story.reply(&open, Ok(Answer::Session(SessionId { index: 1, key })));
        }
        story.answer_all();
        story
    }

    /// Returns the nodes that had been asked.
    fn answer_all(&mut self) -> BTreeSet<Address> {
        let sent = self.take();
        for sent in &sent {
            let answer = match sent.1.op {
                Op::Pull { .. } => Answer::Rows(vec![0; 4].into()),
                _ => Answer::Saved { claim: super::claim(1), credit_bytes: u64::MAX },
            };
            self.reply(sent, Ok(answer));
        }
        sent.into_iter().map(|(node, _)| node).collect()
    }
}

#[test]
fn a_step_goes_to_one_node_of_each_set_and_all_get_their_turn() {
    let (mut story, mut used) = (Story::wide(), BTreeSet::new());
    for _ in 0..20 {
        story.pull(&SHARDS, Skip::Nothing, FOREVER);
        let entries = story.answer_all();
        story.push(&SHARDS, Skip::Nothing).unwrap();
        assert_eq!((entries.len(), &story.answer_all()), (4, &entries));
        used.extend(entries);
    }
    assert_eq!(used.len(), 12);
}

#[test]
fn the_pulls_of_a_late_entry_node_are_hedged_together() {
    let mut story = Story::wide();
    story.pull(&SHARDS, Skip::Nothing, FOREVER);
    let late: Vec<_> = story.sent.drain(..3).collect();
    story.answer_all();
    story.wait_ms(25);
    assert_eq!(story.sent.len(), 3);
    let second = story.answer_all();
    assert!(second.len() == 1 && !second.contains(&late[0].0));
}

#[test]
fn a_large_push_goes_directly_and_overtakes_no_relayed_one() {
    let mut story = Story::wide();
    story.push(&SHARDS, Skip::Nothing).unwrap();
    let ids = Vec::from_iter((0..).filter(|id| story.map.shard_of(*id).0 == 0).take(40_000));
    let gradients = Gradients { table: &table(1, 1), ids: &ids, values: &vec![1.0; ids.len()] };
    story
        .core
        .push(story.now, &PushPlan::new(&story.routes(), &[gradients]).unwrap(), Skip::Nothing)
        .unwrap();
    story.settle();
    assert_eq!(story.sent.len(), SHARDS.len());
    story.answer_all();
    let [(node, request)] = story.expect();
    assert!(!request.relay && node == story.map.shards[0].target[0]);
}

#[test]
fn pushes_that_an_entry_node_holds_up_go_directly_until_they_are_quick_again() {
    let mut story = Story::wide();
    let are_relayed = |story: &Story| Vec::from_iter(story.sent.iter().map(|(_, request)| request.relay));
    story.push(&SHARDS, Skip::Nothing).unwrap();
    story.take();
    story.wait_ms(700);
    for is_relayed in [false, false, true] {
        assert_eq!(are_relayed(&story), [is_relayed; 12]);
        story.answer_all();
        story.push(&SHARDS, Skip::Nothing).unwrap();
    }
}

#[test]
fn a_crowds_pushes_leave_an_entry_node_as_soon_as_a_witness_misses_it() {
    let mut story = Story::wide();
    story.clients = 3000;
    story.push(&SHARDS, Skip::Nothing).unwrap();
    story.answer_all();
    story.push(&SHARDS, Skip::Nothing).unwrap();
    let held: Vec<_> = story.sent.drain(..3).collect();
    assert!(held.iter().all(|(node, request)| *node == held[0].0 && request.relay));
    story.answer_all();
    story.pause(&held[0].0);
    story.wait_ms(600);
    story.report_silent(&held[0].0);
    story.wait_ms(200);
    assert!(story.expect::<3>().iter().all(|(_, request)| !request.relay));
}

/// The leaders keep the rows of such pushes from expiring only for 12 s.
#[test]
fn pushes_leave_an_entry_node_in_time_whatever_the_retry_budget() {
    let shards = Vec::from_iter(0..240);
    let mut story = Story::wide_with(&shards);
    story.push(&shards, Skip::Nothing).unwrap();
    assert!(story.take().iter().all(|(_, request)| request.relay));
    story.wait_ms(9000);
    let direct = story.take().into_iter().filter_map(|(_, request)| match request {
        Request { relay: false, op: Op::Push { shard, .. } | Op::Offer { shard, .. }, .. } => Some(shard.0),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(direct).len(), shards.len());
}

#[test]
fn pushes_go_round_a_paused_relay_straight_to_their_leaders() {
    let mut story = Story::wide();
    story.push(&SHARDS, Skip::Nothing).unwrap();
    let first = story.take();
    let relay = first[0].0.clone();
    story.pause(&relay);
    story.wait_ms(400);
    let again = story.take();
    assert_eq!(again.len(), 2, "the set's third shard is led by the relay itself");
    for (node, request) in again {
        let Request { relay: false, op: Op::Push { shard, .. }, .. } = request else { panic!("{request:?}") };
        assert!(shard.0 < 3 && node == story.map.shards[shard.0 as usize].target[0]);
    }
}

#[test]
fn no_part_of_a_gathered_pull_is_late_while_the_others_are_being_answered() {
    let mut story = Story::wide();
    story.pull(&SHARDS, Skip::Nothing, FOREVER);
    let sent = story.take();
    for sent in &sent[1..] {
        story.wait_ms(3);
        story.reply(sent, Ok(Answer::Rows(vec![0; 4].into())));
    }
    story.expect::<0>();
    story.wait_ms(50);
    assert!(!story.take().is_empty(), "the last is hedged once the others are in");
}

#[test]
fn a_large_first_pull_gets_the_time_that_all_its_answers_take() {
    let mut story = Story::wide();
    let keys = Keys { table: &table(1, 64), ids: &Vec::from_iter(0..20_000) };
    story.core.pull(story.now, &PullPlan::new(&story.routes(), &[keys]).unwrap(), Skip::Nothing, FOREVER);
    story.settle();
    assert_eq!(story.take().len(), SHARDS.len());
    story.wait_ms(100);
    story.expect::<0>();
    story.wait_ms(100);
    assert!(!story.take().is_empty(), "it is hedged in the end");
}

#[test]
fn a_seed_that_is_slow_to_send_the_map_is_asked_ever_more_rarely() {
    let mut core = Core::new(vec!["a".into()], Limits::default(), 1, Time::default());
    let mut asked = 0;
    while let Some(now) = core.next_tick().filter(|now| *now < Time::default() + Duration::from_secs(5)) {
        asked += core.poll(now).count();
    }
    assert!((4..=8).contains(&asked), "{asked}");
}
