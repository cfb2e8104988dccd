//! A client that gets no prompt answer may be slow, but must not stall while nodes that could serve it answer.

use std::collections::VecDeque;

use super::*;

/// A link on which every answer is too late to be prompt.
#[derive(Default)]
struct SlowLink(VecDeque<(Time, Sent)>);

impl SlowLink {
    /// Only probes, and only those to nodes that are up, are answered.
    fn run(&mut self, story: &mut Story, ms: u64, round_trip_ms: u64, is_up: impl Fn(&str) -> bool) {
        for _ in 0..ms / 10 {
            let due = story.now + Duration::from_millis(round_trip_ms);
            let probes = story.swallowed.drain(..).filter(|it| matches!(it.1.op, Op::FindLeader { .. }));
            self.0.extend(probes.filter(|it| is_up(it.0.as_str())).map(|probe| (due, probe)));
            story.wait_ms(10);
            while self.0.front().is_some_and(|(due, _)| *due <= story.now) {
                let (_, probe) = self.0.pop_front().unwrap();
                story.reply(&probe, Ok(Answer::Done));
            }
        }
    }
}

/// Shard 0 is on `a`, `b` and `c`. Each other shard is on three nodes of its own, which `n{shard}.0` leads.
pub(super) fn large_cluster(shards: u32, seed: u64) -> Story {
    let mut story = Story::new(shards, Limits::default());
    let mut seeds = NODES.map(Address::from).to_vec();
    for (shard, placement) in story.map.shards.iter_mut().enumerate().skip(1) {
        for (at, voter) in placement.members.voters.iter_mut().enumerate() {
            voter.node = format!("n{shard}.{at}").as_str().into();
            placement.target[at] = voter.node.clone();
            seeds.push(voter.node.clone());
        }
    }
    story.core = Core::new(seeds, Limits::default(), seed, story.now);
    story.settle();
    story.running.clear();
    story
}

fn is_of_shard_0(node: &str) -> bool {
    NODES.contains(&node)
}

#[test]
fn a_client_on_a_slow_link_gets_past_a_paused_replica() {
    let (mut story, mut link) = (large_cluster(2, 1), SlowLink::default());
    // Another shard's outage keeps the probes going.
    story.pull(&[1], Skip::Nothing, FOREVER);
    link.run(&mut story, 5000, 600, is_of_shard_0);
    story.take();
    story.pull(&[0], Skip::Nothing, FOREVER);
    let [(paused, _)] = story.expect();
    link.run(&mut story, 60_000, 600, |node| is_of_shard_0(node) && node != paused.as_str());
    assert!(story.take().iter().any(|(node, _)| *node != paused), "no other replica was asked in a minute");
}

#[test]
fn a_client_on_a_slow_link_notices_that_a_shard_is_back() {
    for seed in 0..10 {
        let (mut story, mut link) = (large_cluster(60, seed), SlowLink::default());
        story.push(&[0], Skip::Nothing).unwrap();
        link.run(&mut story, 5000, 600, |node| !is_of_shard_0(node));
        story.take();
        link.run(&mut story, 30_000, 600, |_| true);
        assert!(!story.take().is_empty(), "seed {seed}: the push was not sent again in 30 s");
    }
}

#[test]
fn a_prompt_answer_counts_though_earlier_probes_were_lost() {
    let shards: Vec<_> = (0..60).collect();
    let waits_ms = (0..10).map(|seed| {
        let (mut story, mut link) = (large_cluster(60, seed), SlowLink::default());
        story.pull(&shards, Skip::Nothing, FOREVER);
        link.run(&mut story, 10_000, 0, |_| false);
        story.swallowed.clear();
        story.take();
        let healed = story.now;
        while story.sent.len() < shards.len() && story.now - healed < Duration::from_secs(100) {
            link.run(&mut story, 10, 0, |_| true);
        }
        (story.now - healed).as_millis()
    });
    let waits_ms: Vec<_> = waits_ms.collect();
    assert!(waits_ms.iter().all(|ms| *ms < 2500), "the pulls went out again after {waits_ms:?} ms");
}
