//! A given timeout ends a wait for pushes on time. A default one lasts while their shards make progress.

use super::*;

const TIMEOUT: Duration = Duration::from_secs(20);
const DEFAULT: Patience = Patience::WhileServing(TIMEOUT);
/// In seconds. A wait that lasts so long counts as endless.
const LONGEST_S: u64 = 300;

impl Story {
    /// For so many seconds the leaders answer barriers, and their logs grow by so many entries a second.
    pub(super) fn save_for_others(&mut self, seconds: u64, entries: u64) {
        for _ in 0..seconds {
            self.wait_ms(1000);
            self.log_index += entries;
            let barriers =
                Vec::from_iter(self.sent.extract_if(.., |(_, it)| matches!(it.op, Op::Barrier { .. })));
            let saved = Answer::Saved { claim: claim(self.log_index), credit_bytes: 0 };
            barriers.iter().for_each(|barrier| self.reply(barrier, Ok(saved.clone())));
        }
    }

    /// The seconds until a wait for shard 0 runs out. `second` lets one pass.
    fn seconds_waited(&mut self, patience: Patience, mut second: impl FnMut(&mut Self, u64)) -> u64 {
        let mut wait = Wait::new(patience, self.now);
        let goes_on = |nth: &u64| {
            let has_run_out = self.core.has_run_out(self.now, &mut wait, |shard, _| shard.0 == 0);
            self.settle();
            second(self, *nth);
            !has_run_out
        };
        (0..LONGEST_S).take_while(goes_on).count() as u64
    }
}

/// The leader of shard 0 has a push, and this many clients.
fn in_line(clients: u32) -> Story {
    let (mut story, _) = Story::pushing(1, Limits::default());
    story.clients = clients;
    story
}

#[test]
fn only_a_default_timeout_outlasts_a_line_that_moves_however_many_clients_there_are() {
    for clients in [1, 3000] {
        let waited = |patience, entries| {
            in_line(clients).seconds_waited(patience, |it, _| it.save_for_others(1, entries))
        };
        assert_eq!([waited(TIMEOUT.into(), 1), waited(DEFAULT, 0), waited(DEFAULT, 1)], [20, 20, LONGEST_S]);
    }
}

#[test]
fn a_default_timeout_runs_from_the_shards_last_progress() {
    // It is late by at most the time between two questions.
    for (clients, latest) in [(1, 126), (3000, 135)] {
        let waited =
            in_line(clients).seconds_waited(DEFAULT, |it, nth| it.save_for_others(1, u64::from(nth < 100)));
        assert!((115..=latest).contains(&waited), "{waited} s");
    }
}

#[test]
fn a_shard_that_saves_for_others_is_waited_for_if_it_is_busy_and_not_if_it_declines_otherwise() {
    let waited = [Decline::Busy, Decline::DiskTrouble].map(|decline| {
        in_line(1).seconds_waited(DEFAULT, |story, _| {
            let is_push = |(_, it): &mut Sent| matches!(it.op, Op::Push { .. } | Op::Offer { .. });
            let pushes = Vec::from_iter(story.sent.extract_if(.., is_push));
            pushes.iter().for_each(|push| story.reply(push, Err(decline.clone())));
            story.save_for_others(1, 1);
        })
    });
    assert_eq!(waited, [LONGEST_S, 20]);
}

#[test]
fn barriers_behind_the_offers_of_attempts_that_fail_are_no_progress() {
    let waited = in_line(1).seconds_waited(DEFAULT, |story, _| {
        let is_push = |(_, it): &mut Sent| matches!(it.op, Op::Push { .. } | Op::Offer { .. });
        let pushes = Vec::from_iter(story.sent.extract_if(.., is_push));
        story.save_for_others(1, 1);
        pushes.iter().for_each(|push| story.reply(push, Err(Decline::DiskTrouble)));
        story.wait_ms(1000);
    });
    assert_eq!(waited, 10, "of two seconds each");
}

#[test]
fn a_wait_costs_no_question_for_a_quarter_of_its_timeout_and_then_one_in_each() {
    let mut story = in_line(1);
    story.seconds_waited(DEFAULT, |it, nth| {
        assert_eq!(
            it.sent.iter().filter(|(_, it)| matches!(it.op, Op::Barrier { .. })).count() as u64,
            nth / 5
        );
        it.wait_ms(1000);
    });
}

#[test]
fn a_crowds_client_asks_once_for_each_renewal_of_its_wait() {
    let mut story = in_line(3000);
    let [push] = story.expect();
    story.reply(&push, Ok(Answer::Saved { claim: claim(1), credit_bytes: 0 }));
    story.push(&[0], Skip::Nothing).unwrap();
    let mut asked_at = Vec::new();
    let waited = story.seconds_waited(DEFAULT, |it, nth| {
        asked_at.extend(it.sent.iter().filter(|(_, it)| matches!(it.op, Op::Barrier { .. })).map(|_| nth));
        it.save_for_others(1, 1);
    });
    assert_eq!((waited, &asked_at[..3]), (LONGEST_S, &[14, 28, 42][..]));
}

#[test]
fn the_answers_to_pushes_that_were_ahead_on_a_slow_link_are_progress_and_later_ones_are_not() {
    let mut story = Story::new(2, Limits::default());
    story.push(&[0, 1], Skip::Nothing).unwrap();
    story.take().iter().for_each(|open| story.reply(open, super::pushes::session(open, 1)));
    (0..3).for_each(|_| drop(story.push(&[1], Skip::Nothing).unwrap()));
    let waited = story.seconds_waited(DEFAULT, |story, nth| {
        if nth % 10 == 9 {
            let at =
                story.sent.iter().position(|(_, it)| matches!(it.op, Op::Push { shard: ShardId(1), .. }));
            let push = story.sent.remove(at.unwrap());
            story.reply(&push, super::pushes::saved());
        } else if nth == 6 {
            (0..2).for_each(|_| drop(story.push(&[1], Skip::Nothing).unwrap()));
        }
        story.wait_ms(1000);
    });
    assert_eq!(waited, 39 + 20, "four were ahead");
}

const ARRIVING: Flow = Flow { is_arriving: true, is_leaving: false };
const LEAVING: Flow = Flow { is_arriving: false, is_leaving: true };

#[test]
fn bytes_that_the_leader_takes_in_are_progress_until_it_has_read_the_push_or_its_connections_keep_breaking() {
    let waited = ["slow", "read", "breaking", "to another node"].map(|case| {
        let mut story = in_line(1);
        if case != "read" {
            story.pause(&"a".into());
        }
        story.seconds_waited(DEFAULT, |story, nth| {
            story.wait_ms(1000);
            story.core.note_flow(
                story.now,
                &if case == "to another node" { "b" } else { "a" }.into(),
                LEAVING,
            );
            if case == "breaking" && nth % 10 == 9 {
                story.disconnect(&"a".into());
                let probe = story.swallowed.iter().rfind(|it| it.0.as_str() == "a").unwrap().clone();
                story.reply(&probe, Ok(Answer::Done));
            }
        })
    });
    assert!(matches!(waited, [LONGEST_S, 20..30, 50, 20]), "{waited:?}");
}

#[test]
fn an_answer_that_keeps_arriving_is_progress_for_its_pull_and_those_behind_it() {
    let mut story = Story::new(1, Limits::default());
    story.running.clear();
    let plan =
        PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids: &story.ids(&[0]) }]).unwrap();
    let [ahead, given, ..] = [DEFAULT, TIMEOUT.into(), DEFAULT, DEFAULT].map(|patience| {
        let call = story.core.pull(story.now, &plan, Skip::Nothing, patience);
        story.settle();
        call
    });
    story.wait_ms(2000);
    let serials =
        BTreeMap::from_iter(story.sent.iter().map(|it| (Topic::parse(it.1.id).0, it.1.id)).filter_map(
            |(topic, id)| if let Topic::Pull(serial) = topic { Some((serial, id)) } else { None },
        ));
    let third = *serials.values().nth(2).unwrap();
    let mut flow_for = |seconds, flow| {
        for node in NODES.map(Address::from) {
            story.core.begin_landing((&node, third), 4, |_| false);
        }
        for _ in 0..seconds {
            story.wait_ms(1000);
            NODES.iter().for_each(|node| story.core.note_flow(story.now, &(*node).into(), flow));
        }
        Vec::from_iter(
            story.ended.drain(..).map(|it| if let Output::Pulled(call, _) = it { call } else { panic!() }),
        )
    };
    assert_eq!(flow_for(100, ARRIVING), [ahead, given]);
    assert_eq!(flow_for(21, LEAVING).len(), 2);
}
