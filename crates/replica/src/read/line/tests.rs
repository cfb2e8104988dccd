use std::collections::BTreeMap;

use embedps_protocol::{Epoch, Op};

use super::notices::MAX_NOTICE_PERIOD;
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
    pull_with_keys(id, 1000, bytes)
}

fn pull_with_keys(id: u64, key_bytes: usize, bytes: usize) -> MeasuredPull {
    let keys = vec![0; key_bytes].into();
    let op = Op::Pull { shard: ShardId(0), claims: [].into(), tables_version: 1, hedge: false, keys };
    (Request { cluster: None, id, relay: false, epoch: Epoch::SOLE, op }, bytes)
}

fn trainer(number: u64) -> Puller {
    Puller { connection: ConnectionId(number), is_reader: false, takes_notices: true }
}

fn reader(number: u64) -> Puller {
    Puller { is_reader: true, ..trainer(number) }
}

impl Story {
    /// So many connections have each asked for a megabyte.
    fn after_burst(connections: u64) -> Self {
        let (left, dropped) = Default::default();
        let mut story = Self { line: PullLine::new(LIMITS), now: Time::default(), left, dropped };
        story.line.note_crowd(true);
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

    fn notices(&mut self) -> Vec<(u64, Notice)> {
        std::iter::from_fn(|| self.line.next_notice(self.now, |_| false)).map(|(to, it)| (to.0, it)).collect()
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
    story.ask(reader(5001), pull(0, MIB));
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
        (1..).take_while(|id| matches!(story.ask(trainer(0), pull(*id, MIB)), QueueOutcome::Queued(declined) if declined.is_empty())).count();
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
        for (connection, Notice { wait, .. }) in story.notices() {
            assert!(wait < Duration::from_secs(9), "the whole line takes 4 s, and one is told {wait:?}");
            told_until.insert(connection, story.now + wait);
            notices += 1;
        }
    }
    assert!((1900..2100).contains(&notices), "{notices} notices");
}

#[test]
fn a_pull_that_is_cancelled_or_whose_connection_has_ended_gets_no_turn() {
    let mut story = Story::after_burst(7);
    story.line.cancel(ConnectionId(4), 0);
    story.line.forget(ConnectionId(5));
    assert_eq!((story.deliver_and_turns_after(1), story.line.key_bytes()), (vec![6], 0));
}

#[test]
fn the_copies_of_an_older_workers_pull_share_one_place_and_get_no_notice() {
    let (mut story, old) = (Story::after_burst(4), Puller { takes_notices: false, ..trainer(9) });
    [1, 2, 3, 1 << ATTEMPT_BITS].into_iter().for_each(|id| drop(story.ask(old, pull(id, MIB))));
    assert_eq!(story.line.waiters.ids(old.connection), [3, 1 << ATTEMPT_BITS]);
    assert_eq!(story.line.next_notice(story.now + MAX_NOTICE_PERIOD, |_| false), None);
}

#[test]
fn a_few_clients_wait_in_order_too_once_their_answers_fill_the_memory() {
    let mut story = Story::after_burst(0);
    story.line.note_crowd(false);
    (0..30).for_each(|number| drop(story.ask(trainer(number), pull(0, 2 * MIB))));
    assert_eq!((story.left.len(), story.turns_after(1)), (8, vec![]));
    story.left.clear();
    story.ask(trainer(0), pull(1, 2 * MIB));
    assert_eq!(story.turns_after(1), Vec::from_iter(8..16));
}

/// Each worker pulls again as soon as it is served, and the keys of 40 fit. Returns how often each was served, and how many pulls
/// they sent. A worker that is called sends its pull again after so many milliseconds.
fn serve_full_line(pullers: &[Puller], return_ms: u64) -> (Vec<usize>, usize) {
    let (mut story, mut served, mut sent) = (Story::after_burst(0), vec![0; pullers.len()], 0);
    let mut due = Vec::from_iter((0..pullers.len() as u64).map(|number| (0, number)));
    for ms in (0..60_000).step_by(100) {
        for (_, number) in due.extract_if(.., |(at_ms, _)| *at_ms <= ms) {
            sent += 1;
            let outcome =
                story.ask(pullers[number as usize], pull_with_keys(sent << ATTEMPT_BITS, 200_000, MIB));
            assert!(!matches!(outcome, QueueOutcome::Queued(declined) if !declined.is_empty()));
            assert!(story.line.key_bytes() <= LIMITS.key_bytes + 400_000);
        }
        for number in std::mem::take(&mut story.left).into_keys() {
            served[number.0 as usize] += 1;
            due.push((ms, number.0));
        }
        story.turns_after(100);
        let called = story.notices().into_iter().filter(|(_, it)| !it.called.is_empty());
        due.extend(called.map(|(number, _)| (ms + return_ms, number)));
    }
    (served, sent as usize)
}

#[test]
fn a_full_line_keeps_everybodys_place_and_has_keys_sent_at_most_twice() {
    // Older workers pause before they come back, and others use the link meanwhile.
    for (takes_notices, return_ms, fair) in [(true, 0, 7..=9), (true, 4000, 4..=12), (false, 4000, 4..=12)] {
        let pullers = Vec::from_iter((0..300).map(|number| Puller { takes_notices, ..trainer(number) }));
        let (served, sent) = serve_full_line(&pullers, return_ms);
        let (least, most, all) = (served.iter().min(), served.iter().max(), served.iter().sum::<usize>());
        assert!(
            served.iter().all(|it| fair.contains(it)),
            "from {least:?} to {most:?} answers after {return_ms} ms"
        );
        assert!(return_ms > 0 || sent <= 2 * (all + pullers.len()), "{sent} pulls for {all} answers");
    }
}

#[test]
fn readers_have_their_lane_in_a_line_that_trainers_fill() {
    let pullers =
        Vec::from_iter((0..300).map(|number| if number < 297 { trainer(number) } else { reader(number) }));
    let (served, _) = serve_full_line(&pullers, 0);
    assert!(served[297..].iter().all(|it| *it > 100) && served.iter().all(|it| *it > 2), "{served:?}");
}

#[test]
fn readers_that_rest_with_their_turns_keep_no_trainer_waiting() {
    let mut story = Story::after_burst(0);
    (0..100).for_each(|number| drop(story.ask(reader(number), pull(0, 250_000))));
    (100..110).for_each(|number| drop(story.ask(trainer(number), pull(0, 250_000))));
    assert_eq!(story.turns_after(1), Vec::from_iter(100..109));
}

#[test]
fn first_answers_that_crawl_over_a_slow_link_hold_up_no_small_pull_and_no_worker_that_has_been_quick() {
    for is_crowd in [false, true] {
        let mut story = Story::after_burst(0);
        story.line.note_crowd(is_crowd);
        story.ask(trainer(100), pull(0, 4 * MIB));
        story.deliver_and_turns_after(1);
        (0..16).for_each(|number| drop(story.ask(trainer(number), pull(0, 4 * MIB))));
        for id in 1..20 {
            story.turns_after(1000);
            story.ask(trainer(100), pull(id, 4 * MIB));
            story.ask(trainer(100 + id), pull(0, 1000));
            assert_eq!(story.turns_after(1), [100 + id, 100]);
            story.left.retain(|it, _| it.0 < 100);
        }
        assert_eq!((story.left.len() * 4 * MIB, story.dropped.len()), (LIMITS.bound_bytes, 0));
    }
}
