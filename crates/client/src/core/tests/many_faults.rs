//! Faults that make many leaders late at once are not overload, and must not cost much more than one fault does.

use embedps_protocol::SessionId;

use super::slow_link::large_cluster;
use super::*;

const SAVED: Answer = Answer::Saved { claim: super::claim(1), credit_bytes: u64::MAX };

/// A client that only pushes. Replica `i` of each shard is in zone `i`.
struct World {
    story: Story,
    /// Nodes that answer nothing.
    down: Vec<Address>,
    /// Shards that the replica in zone 1 has taken over.
    elected: Vec<u32>,
    /// Pushes that nodes have read, and not answered.
    held: Vec<Sent>,
}

impl World {
    fn new(shards: u32) -> Self {
        let mut story = large_cluster(shards, 1);
        story.leader.term = 0;
        let mut world = Self { story, down: Vec::new(), elected: Vec::new(), held: Vec::new() };
        world.push(shards);
        for open in world.story.take() {
            let Op::OpenSession { key, .. } = open.1.op else { panic!("{open:?}") };
            world.reply(&open, Ok(Answer::Session(SessionId { index: 1, key })));
        }
        world.run(10);
        world.save();
        world
    }

    fn push(&mut self, shards: u32) {
        self.story.push(&Vec::from_iter(0..shards), Skip::Nothing).unwrap();
    }

    fn node(&self, shard: u32, zone: usize) -> Address {
        self.story.map.shards[shard as usize].target[zone].clone()
    }

    fn reply(&mut self, sent: &Sent, result: Result<Answer, Decline>) {
        let (Op::FindLeader { shard }
        | Op::Push { shard, .. }
        | Op::Offer { shard, .. }
        | Op::OpenSession { shard, .. }) = sent.1.op
        else {
            return;
        };
        let zone = usize::from(self.elected.contains(&shard.0));
        self.story.leader = LeaderHint { term: 1 + zone as u64, node: self.node(shard.0, zone) };
        self.story.reply(sent, result);
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            for sent in std::mem::take(&mut self.story.swallowed) {
                if !self.down.contains(&sent.0) {
                    self.reply(&sent, Ok(Answer::Done));
                }
            }
            self.held.extend(self.story.take().into_iter().filter(|sent| !self.down.contains(&sent.0)));
            self.story.wait_ms(10);
        }
    }

    fn save(&mut self) {
        for sent in std::mem::take(&mut self.held) {
            let is_offer = matches!(sent.1.op, Op::Offer { .. });
            self.reply(&sent, Ok(if is_offer { Answer::Granted { credit_bytes: 0 } } else { SAVED }));
        }
    }

    /// From now on every push that is read is saved at once. Returns how long it is until all are.
    fn drain_ms(&mut self) -> u64 {
        let began = self.story.now;
        while self.story.core.stats().window_bytes > 0 && self.story.now - began < Duration::from_secs(60) {
            self.run(10);
            self.save();
        }
        (self.story.now - began).as_millis() as u64
    }
}

#[track_caller]
fn assert_within(limit_ms: u64, cases: impl IntoIterator<Item = u64>, took_ms: impl Fn(u64) -> u64) {
    let took: Vec<_> = cases.into_iter().map(|case| (case, took_ms(case))).collect();
    println!("{took:?}");
    assert!(took.iter().all(|(_, ms)| *ms <= limit_ms), "over {limit_ms} ms");
}

/// The case is the length of the elections, and the time is counted from their end.
fn zone_paused(leaders: u32, election_ms: u64) -> u64 {
    let mut world = World::new(leaders);
    world.down = (0..leaders).map(|shard| world.node(shard, 0)).collect();
    world.push(leaders);
    world.run(election_ms);
    world.elected = (0..leaders).collect();
    world.drain_ms()
}

#[test]
fn the_heirs_of_a_paused_zone_of_8_are_found_soon() {
    assert_within(500, [600, 900, 1200, 1500, 1800], |ms| zone_paused(8, ms));
}

#[test]
fn the_heirs_of_a_paused_zone_of_40_are_found_soon() {
    assert_within(500, [600, 900, 1200, 1500, 1800], |ms| zone_paused(40, ms));
}

#[test]
fn a_client_that_was_cut_off_notices_the_heal_soon() {
    assert_within(2500, [3000, 6000, 10_000, 13_000, 20_000], |cut_ms| {
        let mut world = World::new(40);
        world.down = (0..40).flat_map(|shard| [0, 1, 2].map(|zone| world.node(shard, zone))).collect();
        world.push(40);
        let queued = world.story.take();
        world.run(cut_ms);
        // The connections broke in the meantime, so what was queued on them is lost.
        for (node, _) in queued {
            world.story.disconnect(&node);
        }
        world.run(100);
        world.down.clear();
        world.drain_ms()
    });
}

#[test]
fn a_leader_that_is_killed_during_an_overload_gets_no_backoff() {
    assert_within(1000, [3000, 6000, 10_000, 13_000], |overload_ms| {
        let mut world = World::new(40);
        world.push(40);
        world.run(overload_ms);
        let dead = world.node(0, 0);
        world.held.retain(|sent| sent.0 != dead);
        world.down.push(dead.clone());
        world.story.disconnect(&dead);
        world.run(500);
        world.elected.push(0);
        world.drain_ms()
    });
}

#[test]
fn pushes_that_are_lost_together_wait_at_most_twice_as_long_as_one() {
    assert_within(2400, [1, 8, 16, 40], |leaders| {
        let mut world = World::new(leaders as u32);
        world.push(leaders as u32);
        world.story.take();
        world.drain_ms()
    });
}

#[test]
fn one_busy_answer_from_a_new_leader_costs_no_long_pause() {
    assert_within(1000, [3000, 6000, 10_000], |outage_ms| {
        let mut world = World::new(40);
        world.down = (0..40).map(|shard| world.node(shard, 0)).collect();
        world.push(40);
        world.run(outage_ms);
        world.elected = (0..40).collect();
        while world.held.len() < 40 {
            world.run(10);
        }
        for sent in std::mem::take(&mut world.held) {
            world.reply(&sent, Err(Decline::Busy));
        }
        world.drain_ms()
    });
}

#[test]
fn leaders_that_have_answered_everything_are_no_longer_counted() {
    assert_within(500, [600, 900, 1200, 1500, 1800], |election_ms| {
        let mut world = World::new(40);
        world.push(40);
        world.run(12_000);
        world.drain_ms();
        world.down.push(world.node(0, 0));
        world.push(1);
        world.run(election_ms);
        world.elected.push(0);
        world.drain_ms()
    });
}

/// Nobody leads for a while, as when two zones are paused and one returns. No connection breaks.
#[test]
fn heirs_that_are_elected_late_are_found_soon() {
    assert_within(1000, [2500, 3500, 6500, 10_000], |ms| zone_paused(40, ms));
}
