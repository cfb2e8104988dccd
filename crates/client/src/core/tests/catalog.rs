use embedps_protocol::{Change, KeyedEdit, MapDelta};
use embedps_table::TableEdit;

use super::*;

impl Story {
    fn ask(&mut self, what: TableCall) {
        self.core.table(self.now, what, Duration::from_secs(5));
        self.settle();
    }

    #[track_caller]
    fn tables(&mut self) -> Result<Vec<Table>, Error> {
        match self.ended.pop() {
            Some(Output::Tables(_, result)) => result,
            other => panic!("{other:?}"),
        }
    }

    /// Of table 1.
    fn edit(&mut self, edit: TableEdit) -> KeyedEdit {
        let record = KeyedEdit::new(&self.routes(), &table(1, 1), edit, 7);
        self.ask(TableCall::Edit(table(1, 1), record.clone().into()));
        record
    }

    fn change(&mut self, change: Change) -> Answer {
        let from = self.map.lineage.last();
        let delta = MapDelta {
            from,
            to: embedps_protocol::Position { index: self.map.version + 1, ..from },
            changes: vec![change],
        };
        let known = self.routes().known();
        self.map.apply(&delta);
        Answer::WorkerMap(WorkerMapUpdate::since(known, delta.changes.iter(), &self.map).into())
    }
}

#[test]
fn the_map_is_fetched_only_when_a_node_shows_a_newer_one_of_the_same_cluster() {
    let mut story = Story::new(1, Limits::default());
    for (cluster, version, maps_sent, kept) in [(1, 1, 1, 1), (1, 2, 2, 2), (2, 3, 3, 2)] {
        (story.map.cluster, story.map.version) = (ClusterId(cluster), version);
        for _ in 0..10 {
            story.pull(&[0], Skip::Nothing, FOREVER);
            let [pull] = story.expect();
            assert_eq!(pull.1.cluster, Some(ClusterId(1)));
            story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
        }
        story.wait_ms(60_000);
        assert!((maps_sent..=maps_sent + usize::from(cluster != 1)).contains(&story.maps_sent));
        assert_eq!(story.core.map().unwrap().version, kept);
    }
}

#[test]
fn requests_wait_for_a_table_that_this_client_has_created() {
    let mut story = Story::new(1, Limits::default());
    story.ask(TableCall::Create("t2".into(), table(2, 3).spec));
    let [look] = story.expect();
    story.reply(&look, Ok(story.whole_map()));
    let [create] = story.expect();
    story.reply(&create, Ok(Answer::Table { table: table(2, 3).into(), tables_version: 2 }));
    assert_eq!(story.tables(), Ok(vec![table(2, 3)]));
    story.pull(&[0], Skip::Nothing, FOREVER);
    assert!(matches!(story.expect::<1>()[0].1.op, Op::Pull { tables_version: 2, .. }));
}

#[test]
fn a_drop_ends_only_when_the_clients_own_map_shows_it() {
    let mut story = Story::new(1, Limits::default());
    let (record, old_map) = (story.edit(TableEdit::Drop), story.whole_map());
    let [drop] = story.expect();
    assert_eq!(drop.1.op, Op::KeyedEdit(record.into()));
    story.reply(&drop, Ok(Answer::Edited { is_applied: true }));
    let [look] = story.expect();
    story.reply(&look, Ok(old_map));
    assert!(story.ended.is_empty());

    story.wait_ms(100);
    let ([look_again], delta) = (story.expect(), story.change(Change::DropTable(TableId(1))));
    story.reply(&look_again, Ok(delta));
    assert_eq!(story.tables(), Ok(vec![Table { version: 2, ..table(1, 1) }]));
    assert_eq!(story.push(&[0], Skip::Nothing), Err(Error::TableDropped("t1".into())));
}

#[test]
fn the_clients_own_map_opens_no_table() {
    let mut story = Story::new(1, Limits::default());
    for name in ["t1", "t2"] {
        story.ask(TableCall::Open(name.into()));
        story.wait_ms(5000);
        assert!(matches!(story.tables(), Err(Error::Unavailable(_))));
    }
}

#[test]
fn a_change_is_sent_again_as_it_was_and_only_the_catalog_says_what_became_of_it() {
    for is_applied in [true, false] {
        let mut story = Story::new(1, Limits::default());
        let record = story.edit(TableEdit::Rename("u".into()));
        let [lost] = story.expect();
        // This call's change or a rival's, and then one that undoes it.
        for (version, name) in [(1, "u"), (2, "t1")] {
            story.change(Change::EditTable { id: TableId(1), version, edit: TableEdit::Rename(name.into()) });
        }
        story.disconnect(&lost.0);
        story.wait_ms(500);
        let again = story.take().pop().unwrap();
        assert_eq!(again.1.op, Op::KeyedEdit(record.into()));
        story.reply(&again, Ok(Answer::Edited { is_applied }));
        story.take().iter().for_each(|look| story.reply(look, Ok(story.whole_map())));
        assert_eq!(story.tables().unwrap().len(), usize::from(is_applied));
    }
}

#[test]
fn before_level_3_a_swap_with_a_draft_keeps_its_key() {
    let mut story = Story::new(1, Limits::default());
    story.edit(TableEdit::SwapWith("_follow/t1@0".into()));
    let [early] = story.expect();
    story.reply(&early, Ok(embedps_protocol::Level::THIRD.refuse("it is at level 2")));
    let [again] = story.expect();
    assert!(matches!(again.1.op, Op::EditTable { edit: TableEdit::KeyedSwap { key: 7, .. }, .. }));
}

#[test]
fn hundreds_of_tables_are_created_with_a_few_requests() {
    let mut story = Story::new(1, Limits::default());
    let wanted = Vec::from_iter((1..=200).map(|nth| (format!("t{nth}"), table(1, 1).spec)));
    story.ask(TableCall::CreateMissing(wanted.clone()));
    let mut requests = 0;
    while story.ended.is_empty() {
        let [request] = story.expect();
        requests += 1;
        let Op::CreateTables(tables) = &request.1.op else {
            story.reply(&request, Ok(story.whole_map()));
            continue;
        };
        story.map.version += 1;
        tables.iter().for_each(|(name, spec)| story.map.edit(&Change::CreateTable(name.clone(), *spec)));
        story.reply(&request, Ok(Answer::Done));
    }
    assert!(story.tables().unwrap().iter().map(|it| &it.name).eq(wanted.iter().map(|(name, _)| name)));
    assert_eq!(requests, 9);
}

#[test]
fn only_a_node_that_knows_the_clients_tables_can_call_one_dropped() {
    let mut story = Story::new(1, Limits::default());
    story.ask(TableCall::List);
    let ([look], delta) = (story.expect(), story.change(Change::CreateTable("t2".into(), table(2, 3).spec)));
    story.reply(&look, Ok(delta));
    story.tables().unwrap();
    story.pull(&[0], Skip::Nothing, FOREVER);
    for version in [1, 2] {
        let [pull] = story.expect();
        assert!(matches!(pull.1.op, Op::Pull { tables_version, .. } if tables_version == version));
        story.reply(&pull, Ok(Answer::Refused(embedps_protocol::Refusal::TableDropped(TableId(1)))));
    }
    assert!(matches!(story.ended[..], [Output::Pulled(_, Err(Error::TableDropped(_)))]));
}

#[test]
fn after_recover_of_the_catalog_a_push_waits_until_its_shard_has_all_tables() {
    for (history, version) in [(0, 1), (7, 2)] {
        let mut story = Story::new(1, Limits::default());
        story.change(Change::CreateTable("t2".into(), table(2, 3).spec));
        story.map.catalog.members.history.id = HistoryId(history);
        story.core = Core::new(NODES.map(Address::from).to_vec(), Limits::default(), 1, story.now);
        story.settle();
        story.push(&[0], Skip::Nothing).unwrap();
        let [open] = story.expect();
        story.reply(&open, pushes::session(&open, 3));
        let [push] = story.expect();
        assert!(matches!(push.1.op, Op::Push { tables_version, .. } if tables_version == version));
    }
}

#[test]
fn a_rate_is_set_anew_only_if_the_catalog_has_surely_ignored_it() {
    use embedps_table::Rate;
    let edited = |is_applied| Answer::Edited { is_applied };
    for (answer, ends_well) in
        [(edited(true), Some(true)), (edited(false), None), (Answer::Done, Some(false))]
    {
        let mut story = Story::new(1, Limits::default());
        story.ask(TableCall::SetRate(table(1, 1), Rate::chosen(0.5)));
        let [look] = story.expect();
        story.reply(&look, Ok(story.whole_map()));
        let [change] = story.expect();
        story.reply(&change, Ok(answer));
        for (version, rate) in [(1, Rate::chosen(0.5)), (2, table(1, 1).rate)] {
            story.change(Change::SetRate { id: TableId(1), version, rate });
        }
        let [look] = story.expect();
        story.reply(&look, Ok(story.whole_map()));
        assert_eq!(story.take().is_empty().then(|| story.tables().is_ok()), ends_well);
    }
}

#[test]
fn a_client_without_calls_asks_no_restarted_node_for_the_map() {
    let mut story = Story::new(1, Limits::default());
    for restarts in [true, false] {
        story.map.version += 1;
        story.pull(&[0], Skip::Nothing, FOREVER);
        let [pull] = story.expect();
        story.reply(&pull, Err(Decline::NotHere));
        let [pull] = story.expect();
        story.reply(&pull, Ok(Answer::Rows(vec![0; 4].into())));
        NODES.into_iter().filter(|_| restarts).for_each(|node| story.disconnect(&node.into()));
        story.wait_ms(60_000);
        assert_eq!(story.maps_sent == 1, restarts);
    }
    assert_eq!(story.core.map().unwrap().version, story.map.version);
}

#[test]
fn a_drop_whose_second_copy_is_refused_fails_only_if_the_first_has_done_nothing() {
    for has_happened in [true, false] {
        let mut story = Story::new(1, Limits::default());
        story.edit(TableEdit::Drop);
        let [lost] = story.expect();
        if has_happened {
            story.change(Change::DropTable(TableId(1)));
        }
        story.disconnect(&lost.0);
        story.wait_ms(500);
        let refusal = embedps_protocol::Refusal::Invalid("this needs the cluster's secret".into());
        let again = story.take().pop().unwrap();
        story.reply(&again, Ok(Answer::Refused(refusal.clone())));
        story.take().iter().for_each(|look| story.reply(look, Ok(story.whole_map())));
        assert_eq!(story.tables().err(), (!has_happened).then_some(Error::Refused(refusal)));
    }
}

/// Each client of a crowd has heard from `b` alone.
fn open_in_crowd() -> (Story, Sent) {
    ask_in_crowd(TableCall::Open("t1".into()))
}

fn ask_in_crowd(call: TableCall) -> (Story, Sent) {
    let mut story = Story::new(1, Limits::default());
    story.clients = 3000;
    story.wait_ms(1);
    let news = Response { clients: 3000, ..Response::bare(0, Ok(Answer::Done)) };
    story.core.handle_response(story.now, &"b".into(), news);
    story.core.table(story.now, call, FOREVER);
    story.settle();
    let [look] = story.expect();
    assert!(look.0 == "b".into() && matches!(look.1.op, Op::FreshWorkerMap { .. }));
    (story, look)
}

#[test]
fn a_crowd_opens_its_tables_at_the_catalogs_followers() {
    for call in [TableCall::Open("t1".into()), TableCall::Find] {
        let (mut story, look) = ask_in_crowd(call);
        story.reply(&look, Ok(story.whole_map()));
        assert_eq!((story.tables(), story.take().len()), (Ok(vec![table(1, 1)]), 0));
    }
}

#[test]
fn the_catalogs_leader_is_asked_if_a_follower_declines_refuses_fails_or_hangs() {
    let mishaps: [fn(&mut Story, &Sent); 4] = [
        |story, look| story.reply(look, Err(Decline::Behind)),
        |story, look| story.reply(look, Ok(embedps_protocol::Level::THIRD.refuse("it is old"))),
        |story, look| story.disconnect(&look.0),
        |story, _| story.wait_ms(6000),
    ];
    for mishap in mishaps {
        let (mut story, look) = open_in_crowd();
        mishap(&mut story, &look);
        let [again] = story.expect();
        assert!(again.0 == "a".into() && matches!(again.1.op, Op::LatestWorkerMap { .. }));
        story.reply(&again, Ok(story.whole_map()));
        assert_eq!(story.tables(), Ok(vec![table(1, 1)]));
    }
}
