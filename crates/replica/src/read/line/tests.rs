use embedps_protocol::{Epoch, ShardId};

use super::*;

const MIB: usize = 1 << 20;
const LIMITS: LineLimits = LineLimits { window_bytes: 4 * MIB, bound_bytes: 16 * MIB, key_bytes: 8 * MIB };

/// A line, and what its connections have not delivered.
struct Story {
    line: PullLine,
    now: Time,
    left: BTreeMap<ConnectionId, Undelivered>,
    dropped: Vec<u64>,
}

fn pull(id: u64, bytes: usize) -> MeasuredPull {
    let keys = vec![0; 1000].into();
    let op = Op::Pull { shard: ShardId(0), claims: [].into(), tables_version: 1, hedge: false, keys };
    (Request { cluster: None, id, relay: false, epoch: Epoch::SOLE, op }, bytes)
}

fn trainer(number: u64) -> Puller {
    Puller { connection: ConnectionId(number), is_reader: false, takes_notices: true }
}

impl Story {
    /// So many connections have each asked for a megabyte.
    fn after_burst(connections: u64) -> Self {
        let (left, dropped) = Default::default();
        let mut story = Self { line: PullLine::new(LIMITS), now: Time::default(), left, dropped };
        (0..connections).for_each(|number| drop(story.ask(trainer(number), pull(0, MIB))));
        story
    }

    fn ask(&mut self, puller: Puller, pull: MeasuredPull) -> QueueOutcome {
        let entry = self.line.enter(self.now, puller, vec![pull]);
        if let QueueOutcome::Admitted(pulls) = &entry {
            self.left.entry(puller.connection).or_default().bytes += pulls[0].1;
        }
        entry
    }

    /// Returns who is given a turn after so long.
    fn turns_after(&mut self, ms: u64) -> Vec<u64> {
        self.now = self.now + Duration::from_millis(ms);
        if let Some(hoarder) = self.line.look(self.now, |it| self.left.get(&it).copied()) {
            self.left.remove(&hoarder);
            self.dropped.push(hoarder.0);
        }
        let turns = Vec::from_iter(std::iter::from_fn(|| self.line.next_turn(self.now)));
        for (connection, pulls) in &turns {
            self.left.entry(*connection).or_default().bytes += pulls.iter().map(|it| it.1).sum::<usize>();
        }
        turns.into_iter().map(|it| it.0.0).collect()
    }

    fn deliver_and_turns_after(&mut self, ms: u64) -> Vec<u64> {
        self.left.retain(|_, it| it.is_stalled);
        self.turns_after(ms)
    }

    fn stall_all(&mut self) {
        self.left.values_mut().for_each(|it| it.is_stalled = true);
    }
}

#[test]
fn a_window_of_answers_is_under_way_and_the_others_follow_in_order_as_those_are_delivered() {
    let mut story = Story::after_burst(10);
    assert_eq!((story.left.len(), story.turns_after(1)), (4, vec![]));
    story.left.remove(&ConnectionId(2));
    assert_eq!(story.turns_after(1), [4]);
    assert_eq!(story.deliver_and_turns_after(1), [5, 6, 7, 8]);
    assert_eq!(story.deliver_and_turns_after(1), [9]);
    assert_eq!(story.line.key_bytes(), 0);
}

#[test]
fn a_small_pull_and_a_readers_pass_a_long_line() {
    let mut story = Story::after_burst(1000);
    story.deliver_and_turns_after(1);
    story.ask(trainer(5000), pull(0, 1000));
    story.ask(Puller { is_reader: true, ..trainer(5001) }, pull(0, MIB));
    assert_eq!(story.deliver_and_turns_after(1)[..2], [5000, 5001]);
}

#[test]
fn a_flood_of_small_pulls_leaves_the_large_ones_half() {
    let mut story = Story::after_burst(100);
    (1000..3000).for_each(|number| drop(story.ask(trainer(number), pull(0, 60_000))));
    let turns = (0..5).flat_map(|_| story.deliver_and_turns_after(1));
    assert!((9..=13).contains(&turns.filter(|it| *it < 100).count()));
}

#[test]
fn clients_that_stop_reading_leave_the_window_to_others_and_at_the_bound_lose_their_connections() {
    let mut story = Story::after_burst(100);
    for first in [4, 8, 12] {
        story.stall_all();
        assert_eq!(story.turns_after(50), Vec::from_iter(first..first + 4));
    }
    story.stall_all();
    assert_eq!((story.turns_after(50), story.dropped.len()), (vec![], 0), "the bound is passed");
    assert_eq!((story.turns_after(1000), &story.dropped[..]), (vec![16], &[0][..]));
}

#[test]
fn a_client_that_asks_on_without_reading_gets_no_further_turn_and_only_a_share_of_the_keys() {
    let mut story = Story::after_burst(1);
    story.stall_all();
    let queued =
        (1..).take_while(|id| matches!(story.ask(trainer(0), pull(*id, MIB)), QueueOutcome::Queued)).count();
    assert!(queued > 100 && story.line.key_bytes() < LIMITS.key_bytes / 4);
    story.ask(trainer(1), pull(0, MIB));
    assert_eq!(story.turns_after(1), [1]);
}

#[test]
fn clients_behind_a_slow_link_hold_up_only_each_other() {
    let mut story = Story::after_burst(4);
    story.turns_after(1000);
    story.deliver_and_turns_after(1000);
    (0..10).for_each(|number| drop(story.ask(trainer(number), pull(1, MIB))));
    story.turns_after(1);
    for quick in [6, 8] {
        story.left.retain(|it, _| it.0 < 4);
        assert_eq!(story.turns_after(1), [quick, quick + 1]);
    }
}

#[test]
fn a_waiting_client_is_told_once_as_a_rule_and_always_again_before_its_notice_ends() {
    let (mut story, mut notices) = (Story::after_burst(2000), 0);
    let mut told_until = BTreeMap::new();
    while story.line.key_bytes() > 0 {
        story.deliver_and_turns_after(8).iter().for_each(|it| _ = told_until.remove(it));
        assert!(told_until.values().all(|until| story.now < *until));
        while let Some(Notice { connection, wait, .. }) = story.line.next_notice(story.now) {
            assert!(wait < Duration::from_secs(9), "the whole line takes 4 s, and one is told {wait:?}");
            told_until.insert(connection.0, story.now + wait);
            notices += 1;
        }
    }
    assert!((1900..2100).contains(&notices), "{notices} notices");
}

#[test]
fn a_pull_that_is_cancelled_or_whose_connection_has_ended_gets_no_turn() {
    let mut story = Story::after_burst(7);
    assert_eq!(story.line.take_out(ConnectionId(4), |it| it.id == 0).len(), 1);
    story.line.forget(ConnectionId(5));
    assert_eq!((story.deliver_and_turns_after(1), story.line.key_bytes()), (vec![6], 0));
}

#[test]
fn the_copies_of_an_older_workers_pull_share_one_place_and_get_no_notice() {
    let (mut story, old) = (Story::after_burst(4), Puller { takes_notices: false, ..trainer(9) });
    [1, 2, 3, 1 << ATTEMPT_BITS].into_iter().for_each(|id| drop(story.ask(old, pull(id, MIB))));
    assert_eq!(Vec::from_iter(story.line.waiting(old.connection)), [3, 1 << ATTEMPT_BITS]);
    assert_eq!(story.line.next_notice(story.now + MAX_NOTICE_PERIOD), None);
}
