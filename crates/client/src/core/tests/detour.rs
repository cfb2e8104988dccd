//! A leader that cannot be reached, or that once had a queue.

use embedps_protocol::SessionId;

use super::*;

const SAVED: Answer = Answer::Saved { claim: super::claim(1), credit_bytes: u64::MAX };

/// One shard, whose session is open, and whose nodes answer probes as the test says.
struct Net {
    story: Story,
    round_trip: Duration,
    backlog: Option<Duration>,
    /// `a` cannot be connected to.
    is_cut: bool,
    /// `a` answers nothing.
    is_paused: bool,
    /// This node reads nothing new, but its answers to old probes keep coming.
    overrun: Option<Address>,
    answered: Vec<Sent>,
    due: Vec<(Time, Sent)>,
    pushes: Vec<Sent>,
}

impl Net {
    fn new() -> Self {
        let mut story = Story::new(1, Limits::default());
        story.push(&[0], Skip::Nothing).unwrap();
        let [open] = story.expect();
        let Op::OpenSession { key, .. } = open.1.op else { panic!() };
        story.reply(&open, Ok(Answer::Session(SessionId { index: 1, key })));
        story.running.clear();
        let pushes = story.take();
        let (round_trip, due) = (Duration::ZERO, Vec::new());
        Self {
            story,
            round_trip,
            backlog: None,
            is_cut: false,
            is_paused: false,
            overrun: None,
            answered: Vec::new(),
            due,
            pushes,
        }
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            let at = self.story.now + self.round_trip;
            self.due.extend(std::mem::take(&mut self.story.swallowed).into_iter().map(|sent| (at, sent)));
            let now = self.story.now;
            for (_, sent) in self.due.extract_if(.., |(at, _)| *at <= now).collect::<Vec<_>>() {
                let is_a = sent.0.as_str() == "a";
                let answer = match (&sent.1.op, self.backlog) {
                    _ if is_a && self.is_cut => {
                        self.story.disconnect(&sent.0);
                        continue;
                    }
                    _ if is_a && self.is_paused => continue,
                    (Op::WorkerMap { .. }, _) => self.story.whole_map(),
                    (_, Some(wait)) if is_a => Answer::Backlog { wait },
                    _ => Answer::Done,
                };
                if self.overrun.as_ref() == Some(&sent.0) {
                    let old = self.answered.iter().rfind(|it| it.0 == sent.0).unwrap();
                    self.story.reply(old, Ok(Answer::Done));
                } else {
                    self.story.reply(&sent, Ok(answer));
                    self.answered.push(sent);
                }
            }
            self.pushes.extend(self.story.take());
            self.story.wait_ms(1);
        }
    }

    fn cut(&mut self) {
        self.is_cut = true;
        self.story.disconnect(&"a".into());
    }

    /// Until a push is sent to a node other than `a`, or two minutes.
    fn next_push_ms(&mut self) -> u64 {
        self.pushes.clear();
        (0..120_000)
            .take_while(|_| (self.run(1), self.pushes.iter().all(|it| it.0.as_str() == "a")).1)
            .count() as u64
    }
}

#[test]
fn a_detour_is_taken_though_the_leader_had_a_long_queue() {
    let took = [0, 4, 7, 8, 20].map(|wait_s| {
        let mut net = Net::new();
        net.backlog = Some(Duration::from_secs(wait_s));
        net.run(500);
        net.cut();
        (wait_s, net.next_push_ms())
    });
    assert!(took.iter().all(|(_, ms)| *ms <= 4000), "{took:?}");
}

#[test]
fn a_backlog_of_an_hour_ago_does_not_slow_a_failover() {
    let took = [None, Some(Duration::from_secs(8))].map(|backlog| {
        let mut net = Net::new();
        // The push is saved while the probe is on its way, and others' pushes still queue.
        (net.backlog, net.round_trip) = (backlog, Duration::from_millis(10));
        net.run(155);
        let push = net.pushes.remove(0);
        net.story.reply(&push, Ok(SAVED));
        net.run(100);
        net.story.wait_ms(3_600_000);
        net.is_paused = true;
        net.story.leader = LeaderHint { term: 2, node: "b".into() };
        net.story.push(&[0], Skip::Nothing).unwrap();
        net.next_push_ms()
    });
    assert!(took[1] <= 500, "{took:?}");
}

/// For each of several round trips, the copies that the work costs directly and on a detour.
fn copies_during(work: impl Fn(&mut Net)) -> [[u64; 2]; 6] {
    [1, 20, 40, 80, 150, 250].map(|round_trip_ms| {
        [false, true].map(|is_cut| {
            let mut net = Net::new();
            net.round_trip = Duration::from_millis(round_trip_ms);
            if is_cut {
                net.cut();
                net.next_push_ms();
            }
            let before = net.story.core.stats().push_resends;
            work(&mut net);
            net.story.core.stats().push_resends - before
        })
    })
}

#[test]
fn a_detour_over_a_long_way_sends_no_flood_of_copies() {
    let copies = copies_during(|net| {
        // A busy worker, and a shard that takes 600 ms to answer.
        let mut held: BTreeMap<u64, (u64, Sent)> = BTreeMap::new();
        for step in 0..1000 {
            let _ = net.story.push(&[0], Skip::Nothing);
            net.run(10);
            for sent in std::mem::take(&mut net.pushes) {
                let Op::Push { tag, .. } = sent.1.op else { continue };
                held.entry(tag.sequence).or_insert((step + 60, sent));
            }
            for (_, sent) in held.values().filter(|(at, _)| *at == step) {
                net.story.reply(sent, Ok(SAVED));
            }
        }
    });
    assert!(copies.iter().all(|[_, detour]| *detour <= 100), "{copies:?}");
}

#[test]
fn a_late_push_on_a_detour_is_not_bounced_between_followers() {
    let copies = copies_during(|net| {
        for _ in 0..300 {
            let _ = net.story.push(&[0], Skip::Nothing);
            net.run(10);
        }
    });
    assert!(copies.iter().all(|[_, detour]| *detour <= 10), "{copies:?}");
}

#[test]
fn a_push_lost_on_a_detour_is_sent_again_soon() {
    let took = [0, 7].map(|wait_s| {
        let mut net = Net::new();
        net.backlog = Some(Duration::from_secs(wait_s));
        net.run(500);
        net.cut();
        net.next_push_ms();
        net.next_push_ms()
    });
    assert!(took[1] <= 5000, "{took:?}");
}

#[test]
fn a_leader_of_a_lower_term_is_believed_once_the_known_one_is_gone_or_silent() {
    for (heir, is_cut) in [("b", true), ("b", false), ("a", true)] {
        let mut net = Net::new();
        net.story.leader.term = 9;
        net.run(1000);
        net.story.leader = LeaderHint { term: 2, node: heir.into() };
        if is_cut {
            net.cut()
        } else {
            net.is_paused = true
        }
        let took_ms = net.next_push_ms();
        assert!(took_ms <= 5000, "{heir}, {is_cut}: {took_ms} ms");
    }
}

#[test]
fn a_detour_leaves_a_member_that_falls_behind_though_it_keeps_answering() {
    let mut net = Net::new();
    net.cut();
    let first_detour = |_| {
        net.run(1);
        net.pushes.iter().chain(&net.story.sent).map(|it| it.0.clone()).find(|it| it.as_str() != "a")
    };
    let relay = (0..5000).find_map(first_detour).unwrap();
    net.overrun = Some(relay.clone());
    net.run(1);
    assert!(net.next_push_ms() < 3000);
    assert_ne!(net.pushes.last().unwrap().0, relay);
}

#[test]
fn a_new_connection_must_pass_a_large_echo_unless_it_is_the_last_way() {
    let mut story = Story::new(1, Limits::default());
    story.running.clear();
    let echoes = NODES.map(Address::from).map(|node| {
        story.disconnect(&node);
        story
            .core
            .echo_for(&node)
            .is_some_and(|it| matches!(it.op, Op::Echo { padding } if padding.len() > 9000))
    });
    assert_eq!(echoes, [true, true, false]);
}

#[test]
fn a_push_that_has_waited_takes_all_detours_and_the_next_follows_the_one_that_has_answered() {
    for winner in 0..2 {
        let mut net = Net::new();
        net.cut();
        net.story.push(&[0], Skip::Nothing).unwrap();
        net.next_push_ms();
        net.pushes.extend(net.story.take());
        net.pushes.retain(|it| it.0.as_str() != "a");
        let copies: [Sent; 2] = std::mem::take(&mut net.pushes).try_into().unwrap();
        assert_ne!(copies[0].0, copies[1].0);
        net.story.reply(&copies[winner], Ok(SAVED));
        assert_eq!(net.story.expect::<1>()[0].0, copies[winner].0);
    }
}
