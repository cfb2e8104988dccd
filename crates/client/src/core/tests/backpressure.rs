//! Forty leaders that are all overloaded are left alone, and one that fails is still found out.

use embedps_protocol::SessionId;

use super::slow_link::large_cluster;
use super::*;

const SHARDS: u32 = 40;
/// The leaders' queues grow as time passes, up to this.
const QUEUE_TIME: Duration = Duration::from_secs(8);

/// Every node answers questions at once, and each leader has been sent a push.
struct Overload {
    story: Story,
    has_backlog: bool,
    /// Whether an heir says so by itself.
    has_news: bool,
    questions: usize,
    pushes: Vec<Sent>,
    /// A node that answers nothing, and the leader that the others of shard 0 then name.
    failed: Option<(Address, LeaderHint)>,
}

impl Overload {
    fn new() -> Self {
        let mut story = large_cluster(SHARDS, 1);
        // Term 0 replaces no guess, so each shard keeps the leader that the map gives it.
        story.leader.term = 0;
        story.push(&Vec::from_iter(0..SHARDS), Skip::Nothing).unwrap();
        for open in story.take() {
            let Op::OpenSession { key, .. } = open.1.op else { panic!("{open:?}") };
            story.reply(&open, Ok(Answer::Session(SessionId { index: 1, key })));
        }
        Self { story, has_backlog: true, has_news: false, questions: 0, pushes: Vec::new(), failed: None }
    }

    /// Pushes are declined as busy, or else left unanswered.
    fn run(&mut self, ms: u64, is_busy: bool) {
        for _ in 0..ms / 10 {
            for sent in std::mem::take(&mut self.story.swallowed) {
                let Op::FindLeader { shard } = sent.1.op else { continue };
                self.questions += 1;
                let usual = self.story.leader.clone();
                match &self.failed {
                    Some((node, _)) if *node == sent.0 => continue,
                    Some((_, heir)) if shard.0 == 0 => self.story.leader = heir.clone(),
                    _ => {}
                }
                let backlog = Answer::Backlog { wait: QUEUE_TIME.min(self.story.now - Time::default()) };
                self.story.reply(&sent, Ok(if self.has_backlog { backlog } else { Answer::Done }));
                self.story.leader = usual;
            }
            for sent in self.story.take() {
                if is_busy {
                    self.story.reply(&sent, Err(Decline::Busy));
                }
                self.pushes.push(sent);
            }
            self.story.wait_ms(10);
        }
    }

    /// Has `b` take over shard 0 from `a`, which hangs. Returns how long it is until `b` is sent a push.
    fn fail_over_ms(&mut self) -> u64 {
        let heir = LeaderHint { term: 2, node: "b".into() };
        if self.has_news {
            self.story.elect(0, &heir);
        }
        self.failed = Some(("a".into(), heir));
        let is_done = |it: &Self| it.pushes.iter().any(|sent| sent.0 == "b".into());
        (0..3000).take_while(|_| (self.run(10, false), !is_done(self)).1).count() as u64 * 10
    }
}

#[test]
fn leaders_that_all_hold_a_push_are_asked_little_and_sent_no_copy() {
    let mut overload = Overload::new();
    overload.run(15_000, false);
    assert_eq!(overload.pushes.len(), SHARDS as usize);
    assert!(overload.questions <= 16 * SHARDS as usize, "{} questions", overload.questions);
}

#[test]
fn thousands_of_clients_together_probe_a_node_at_a_bounded_rate_even_if_it_tells_of_no_backlog() {
    let mut overload = Overload::new();
    (overload.has_backlog, overload.story.clients) = (false, 3000);
    overload.run(12_000, false);
    assert!(overload.questions <= 2 * 3 * SHARDS as usize, "{} questions", overload.questions);
    overload.has_news = true;
    assert_eq!(overload.fail_over_ms(), 0);
}

#[test]
fn a_push_that_waits_its_turn_in_a_crowd_costs_two_questions_and_the_next_ones_none() {
    let mut story = Story::new(1, Limits::default());
    story.clients = 3000;
    story.push(&[0], Skip::Nothing).unwrap();
    let [open] = story.expect();
    story.reply(&open, super::pushes::session(&open, 1));
    story.running.clear();
    story.core.note_older_node();
    for questions in [vec![0, 5], vec![], vec![]] {
        let mut asked_in = Vec::new();
        for second in 0..29 {
            story.wait_ms(if second == 0 { 999 } else { 1000 });
            for sent in std::mem::take(&mut story.swallowed) {
                assert_ne!(sent.0, "a".into());
                story.reply(&sent, Ok(Answer::Done));
                asked_in.push(second);
            }
        }
        assert_eq!(asked_in, questions);
        let [push] = story.expect();
        // Any answer shows that the leader runs.
        story.reply(&open, super::pushes::session(&open, 1));
        assert!(story.push(&[0], Skip::Nothing).is_err());
        story.reply(&push, super::pushes::saved());
        story.push(&[0], Skip::Nothing).unwrap();
    }
}

#[test]
fn a_crowd_rides_out_a_leaders_silence_with_its_whole_window() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    story.clients = 3000;
    let [first] = story.expect();
    story.reply(&first, super::pushes::saved());
    story.running.clear();
    for _ in 0..16 {
        story.push(&[0], Skip::Nothing).unwrap();
        story.wait_ms(5000);
    }
    assert!(story.push(&[0], Skip::Nothing).is_err());
}

#[test]
fn a_push_that_was_lost_meanwhile_is_sent_again_in_the_end() {
    let mut overload = Overload::new();
    overload.run(30_000, false);
    assert_eq!(overload.pushes.len(), 2 * SHARDS as usize);
}

#[test]
fn leaders_that_all_stay_busy_are_asked_little() {
    let mut overload = Overload::new();
    overload.run(10_000, true);
    overload.questions = 0;
    overload.run(20_000, true);
    assert!(overload.questions <= 8 * SHARDS as usize, "{} questions", overload.questions);
}

#[test]
fn a_leader_that_hangs_during_the_overload_costs_at_most_the_longest_backoff() {
    let mut overload = Overload::new();
    overload.run(12_000, false);
    let took_ms = overload.fail_over_ms();
    assert!(took_ms <= 8000, "{took_ms} ms");
}

#[test]
fn a_leader_that_hangs_just_after_the_overload_is_found_out_as_soon_as_ever() {
    let mut overload = Overload::new();
    overload.run(12_000, false);
    for sent in std::mem::take(&mut overload.pushes) {
        overload.story.reply(&sent, Ok(Answer::Saved { claim: super::claim(1), credit_bytes: u64::MAX }));
    }
    overload.has_backlog = false;
    overload.story.push(&[0], Skip::Nothing).unwrap();
    let took_ms = overload.fail_over_ms();
    assert!(took_ms <= 500, "{took_ms} ms");
}
