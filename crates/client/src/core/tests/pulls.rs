use super::*;

fn row() -> Result<Answer, Decline> {
    Ok(Answer::Rows(vec![0; 4].into()))
}

impl Story {
    /// The outages of the one pull that has ended.
    #[track_caller]
    fn pulled(&mut self) -> Vec<Outage> {
        match &std::mem::take(&mut self.ended)[..] {
            [Output::Pulled(_, Ok(pulled))] => pulled.outages.clone(),
            other => panic!("{other:?}"),
        }
    }

    /// For `ms`, the running nodes give this answer to every pull. Returns where the pulls went.
    fn serve(&mut self, ms: u64, result: Result<Answer, Decline>) -> Vec<Address> {
        let mut asked = Vec::new();
        for _ in 0..ms {
            self.wait_ms(1);
            for sent in self.take() {
                if self.running.contains(&sent.0.as_str()) {
                    self.reply(&sent, result.clone());
                }
                asked.push(sent.0);
            }
        }
        asked
    }
}

#[test]
fn a_decline_a_wrong_length_or_a_lost_connection_moves_a_pull_at_once() {
    for failure in [Some(Err(Decline::Behind)), Some(Ok(Answer::Rows(vec![0; 8].into()))), None] {
        let mut story = Story::new(1, Limits::default());
        story.pull(&[0], Skip::Nothing, FOREVER);
        let [first] = story.expect();
        match failure {
            Some(result) => story.reply(&first, result),
            None => story.disconnect(&first.0),
        }
        let [second] = story.expect();
        assert_ne!(first.0, second.0);
        story.reply(&second, row());
        story.reply(&second, row());
        assert_eq!(story.pulled(), []);
    }
}

#[test]
fn a_paused_node_costs_one_short_wait_and_is_avoided_until_it_answers_a_probe() {
    let shards: Vec<_> = (0..300).collect();
    let mut story = Story::new(300, Limits::default());
    let mut paused = "";
    for step in 0..5 {
        story.pull(&shards, Skip::Nothing, FOREVER);
        if step == 0 {
            paused = NODES.into_iter().find(|node| *node == story.sent[0].0.as_str()).unwrap();
            story.pause(&paused.into());
        }
        let asked = story.serve(if step == 0 { 75 } else { 1 }, row());
        assert_eq!(story.pulled(), []);
        assert_eq!(asked.contains(&paused.into()), step == 0);
        story.wait_ms(500);
    }
    story.running.push(paused);
    story.wait_ms(5000);
    let mut asked = Vec::new();
    for _ in 0..60 {
        story.pull(&shards, Skip::Nothing, FOREVER);
        asked.extend(story.serve(1, row()));
    }
    assert!(asked.iter().filter(|node| node.as_str() == paused).count() > asked.len() / 6);
}

#[test]
fn a_replica_that_declines_is_seldom_asked_and_gets_its_share_back() {
    let mut story = Story::new(1, Limits::default());
    let asked = [Err(Decline::Behind), row()].map(|answer_of_b| {
        let mut asked = 0;
        for _ in 0..200 {
            story.pull(&[0], Skip::Nothing, FOREVER);
            while let Some(sent) = story.sent.pop() {
                let is_b = sent.0.as_str() == "b";
                asked += usize::from(is_b);
                story.reply(&sent, if is_b { answer_of_b.clone() } else { row() });
            }
            assert_eq!(story.pulled(), []);
            story.wait_ms(100);
        }
        asked
    });
    assert!(asked[0] <= 12 && asked[1] >= 40, "{asked:?}");
}

#[test]
fn hedges_to_nodes_that_are_merely_slow_stay_within_the_budget() {
    let mut story = Story::new(1, Limits::default());
    for step in 0..1000 {
        story.pull(&[0], Skip::Nothing, FOREVER);
        story.wait_ms(if step % 5 == 0 { 300 } else { 1 });
        let sent = story.take();
        story.reply(&sent[0], row());
        story.pulled();
    }
    assert!((40..=62).contains(&story.core.stats().hedges), "{:?}", story.core.stats());
}

#[test]
fn nodes_that_are_slow_to_answer_probes_too_get_few_more_pulls_and_a_paused_one_is_still_left() {
    let mut story = Story::new(1, Limits { hedge_burst: 0.0, ..Limits::default() });
    story.running.clear();
    for step in 0..1000 {
        story.pull(&[0], Skip::Nothing, FOREVER);
        story.wait_ms(if step % 5 == 0 { 150 } else { 1 });
        story.take().iter().for_each(|sent| story.reply(sent, row()));
        story.pulled();
    }
    assert!((40..=70).contains(&story.core.stats().hedges), "{:?}", story.core.stats());

    story.pull(&[0], Skip::Nothing, FOREVER);
    let [(paused, _)] = story.expect();
    story.running = NODES.to_vec();
    story.pause(&paused);
    story.serve(500, row());
    assert_eq!(story.pulled(), []);
}

#[test]
fn a_lost_pull_is_sent_again_even_with_no_budget() {
    let mut story = Story::new(1, Limits { hedge_burst: 0.0, ..Limits::default() });
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.wait_ms(900);
    story.expect::<1>();
    story.serve(400, row());
    assert_eq!(story.pulled(), []);
}

#[test]
fn an_outage_is_waited_for_once_and_its_end_is_noticed_without_a_call() {
    let no_majority = Err(Decline::NoMajority { missing: vec!["z".into()] });
    let mut story = Story::new(1, Limits::default());
    story.pull(&[0], Skip::Unavailable, FOREVER);
    let asked = story.serve(1900, no_majority.clone());
    assert!(story.ended.is_empty() && asked.len() < 100, "it backs off, but outlasts an election");
    story.serve(200, no_majority.clone());
    assert!(story.pulled()[0].reason.contains("missing: [z]"));

    story.pull(&[0], Skip::Unavailable, FOREVER);
    story.serve(25, no_majority);
    assert_eq!(story.pulled().len(), 1);
    assert_eq!(story.push(&[0], Skip::Unavailable), Ok(vec![0]));

    story.serve(1000, row());
    assert_eq!(story.core.next_tick(), None);
    assert_eq!(story.push(&[0], Skip::Unavailable), Ok(vec![]));
}

#[test]
fn shards_that_lack_the_same_nodes_cost_one_wait() {
    let no_majority = Err(Decline::NoMajority { missing: Vec::new() });
    // Paused nodes may only be slow, so they are given longer than those whose connections fail.
    for (killed, not_before_ms) in [(true, 450), (false, 1900)] {
        let mut story = Story::new(2, Limits::default());
        for node in ["a", "b"].map(Address::from) {
            story.pause(&node);
            if killed {
                story.disconnect(&node);
            }
        }
        let serve = |story: &mut Story, ms: u64| {
            for _ in 0..ms {
                story.take().iter().filter(|(node, _)| node.as_str() == "c").for_each(|sent| {
                    story.reply(sent, no_majority.clone());
                });
                story.wait_ms(1);
            }
        };
        story.pull(&[0], Skip::Unavailable, FOREVER);
        serve(&mut story, not_before_ms);
        assert!(story.ended.is_empty());
        serve(&mut story, 400);
        assert_eq!(story.pulled().len(), 1);

        story.pull(&[1], Skip::Unavailable, FOREVER);
        serve(&mut story, 40);
        assert_eq!(story.pulled().len(), 1);
    }
}

#[test]
fn connections_that_broke_while_the_client_was_idle_are_no_outage() {
    let mut story = Story::new(1, Limits::default());
    for node in NODES.map(Address::from) {
        story.pause(&node);
        story.disconnect(&node);
    }
    story.wait_ms(60_000);
    story.pull(&[0], Skip::Unavailable, FOREVER);
    story.wait_ms(200);
    story.running = NODES.to_vec();
    story.serve(400, row());
    assert_eq!(story.pulled(), []);
}

#[test]
fn a_pull_ends_at_its_deadline_with_what_it_has() {
    let mut story = Story::new(2, Limits::default());
    story.pull(&[0, 1], Skip::Nothing, Duration::from_millis(5));
    let [first, _] = story.expect();
    story.reply(&first, row());
    story.wait_ms(5);
    assert_eq!(story.pulled().iter().map(|outage| outage.shard).collect::<Vec<_>>(), [ShardId(1)]);
}

#[test]
fn a_shard_that_has_moved_is_found_by_a_hint_while_the_map_stands_still() {
    let mut story = Story::new(1, Limits::default());
    story.leader = LeaderHint { term: 7, node: "d".into() };
    story.pull(&[0], Skip::Nothing, FOREVER);
    assert!(story.serve(5, Err(Decline::NotHere)).contains(&"d".into()));
}

#[test]
fn a_shard_that_answers_only_probes_is_waited_for_once() {
    let mut story = Story::new(1, Limits::default());
    for wait_ms in [3000, 25] {
        story.pull(&[0], Skip::Unavailable, Duration::from_secs(3));
        story.wait_ms(wait_ms);
        assert_eq!(story.pulled().len(), 1);
    }
}

#[test]
fn a_client_that_nobody_answers_asks_little_and_finds_any_majority_within_a_second() {
    for (round, dead) in NODES.into_iter().cycle().take(12).enumerate() {
        let shards: Vec<_> = (0..30).collect();
        let mut story = Story::new(30, Limits::default());
        story.running.clear();
        story.pull(&shards, Skip::Nothing, FOREVER);
        story.push(&shards, Skip::Nothing).unwrap();
        story.wait_ms(10_000 + 130 * round as u64);
        (story.swallowed, story.sent) = Default::default();
        story.wait_ms(20_000);
        assert!((38..=80).contains(&story.swallowed.len()), "{} questions", story.swallowed.len());
        story.expect::<0>();

        story.running = NODES.into_iter().filter(|node| *node != dead).collect();
        story.serve(1250, row());
        assert_eq!(story.pulled(), []);
    }
}

#[test]
fn late_answers_bring_no_more_copies_of_a_pull() {
    let mut story = Story::new(1, Limits::default());
    story.running.clear();
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.wait_ms(3000);
    story.take();
    // What was sent in the first moments is answered only now.
    for probe in std::mem::take(&mut story.swallowed).iter().take(3) {
        story.reply(probe, Ok(Answer::Done));
    }
    story.wait_ms(500);
    story.expect::<0>();
}

#[test]
fn one_node_that_answers_shows_that_the_others_are_worth_probing() {
    let mut story = Story::new(1, Limits::default());
    story.running = vec!["c"];
    story.pull(&[0], Skip::Nothing, FOREVER);
    story.serve(10_000, Err(Decline::Behind));
    story.running.push("a");
    story.wait_ms(400);
    assert!(!story.core.cx.nodes.is_doubted(&"a".into()));
}

#[test]
fn a_part_that_is_too_large_for_its_node_comes_in_slices_and_in_order() {
    use embedps_protocol::Refusal;

    let mut story = Story::new(1, Limits::default());
    let (narrow, wide, ids) = (table(1, 1), table(2, 3), Vec::from_iter(0..50));
    let plan =
        PullPlan::new(&story.routes(), &[&narrow, &wide].map(|table| Keys { table, ids: &ids })).unwrap();
    story.core.pull(story.now, &plan, Skip::Nothing, FOREVER);
    story.settle();
    // Each node that it meets takes less, and each answer comes twice.
    let mut max_bytes = 500;
    while story.ended.is_empty() {
        let [sent] = story.expect();
        let Op::Pull { keys, .. } = &sent.1.op else { panic!() };
        let mut rows = Vec::new();
        for section in embedps_table::batch::sections(keys).flatten() {
            let dim = if section.table == wide.id { 3 } else { 1 };
            let values = section.ids.iter().map(|id| (u64::from_le_bytes(*id) as f32).to_le_bytes());
            rows.extend(values.flat_map(|value| value.repeat(dim)));
        }
        let answer = match keys.len() + rows.len() > max_bytes {
            true => Answer::Refused(Refusal::TooLarge { max_bytes: max_bytes as u64 }),
            false => Answer::Rows(rows.into()),
        };
        (0..2).for_each(|_| story.reply(&sent, Ok(answer.clone())));
        max_bytes = (max_bytes - 30).max(60);
    }
    let Some(Output::Pulled(_, Ok(pulled))) = story.ended.pop() else { panic!() };
    let rows = plan.assemble(pulled);
    assert_eq!(rows.to_vec(0), Vec::from_iter(ids.iter().map(|id| *id as f32)));
    assert_eq!(rows.to_vec(1), Vec::from_iter(ids.iter().flat_map(|id| [*id as f32; 3])));
}
