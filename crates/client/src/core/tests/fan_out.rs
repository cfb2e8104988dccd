use std::collections::BTreeSet;

use embedps_protocol::{NodeInfo, NodeState, SessionId};

use super::*;

const SHARDS: [u32; 12] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
const WIDE_NODES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

impl Story {
    /// Four replica sets of three nodes, each of which leads one shard. Every shard has an open session.
    fn wide() -> Self {
        let mut story = Self::new(12, Limits::default());
        let info = NodeInfo { zone: String::new(), state: NodeState::Active, founder: None };
        story.map.nodes = WIDE_NODES.iter().map(|node| ((*node).into(), info.clone())).collect();
        for (shard, placement) in story.map.shards.iter_mut().enumerate() {
            placement.target = (0..3).map(|at| WIDE_NODES[at * 4 + shard / 3].into()).collect();
            placement.target.rotate_left(shard % 3);
            let voters = placement.members.voters.iter_mut().zip(&placement.target);
            voters.for_each(|(voter, node)| voter.node = node.clone());
        }
        // Term 0 replaces no guess, so each shard keeps the leader that the map gives it.
        (story.running, story.leader.term) = (WIDE_NODES.to_vec(), 0);
        story.core = Core::new(vec!["a".into()], Limits::default(), 1, story.now);
        story.settle();
        story.push(&SHARDS, Skip::Nothing).unwrap();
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
fn a_push_and_the_next_pull_go_to_one_node_of_each_set_and_all_take_turns() {
    let (mut story, mut used) = (Story::wide(), BTreeSet::new());
    for _ in 0..3 {
        story.push(&SHARDS, Skip::Nothing).unwrap();
        let relays = story.answer_all();
        story.pull(&SHARDS, Skip::Nothing, FOREVER);
        assert_eq!((relays.len(), &story.answer_all()), (4, &relays));
        used.extend(relays);
    }
    assert_eq!(used.len(), 12);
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
fn a_seed_that_is_slow_to_send_the_map_is_asked_ever_more_rarely() {
    let mut core = Core::new(vec!["a".into()], Limits::default(), 1, Time::default());
    let mut asked = 0;
    while let Some(now) = core.next_tick().filter(|now| *now < Time::default() + Duration::from_secs(5)) {
        asked += core.poll(now).count();
    }
    assert!((4..=8).contains(&asked), "{asked}");
}
