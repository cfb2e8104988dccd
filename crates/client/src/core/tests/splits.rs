//! A sole shard is split while calls are under way.

use embedps_protocol::{Epoch, History, Lineage, Ownership, Ranges, Refusal, Tenure};
use embedps_table::batch;

use super::pushes::{SAVED, saved, session, tag};
use super::writers::{held_by, round};
use super::*;
use crate::Outcome;

const IDS: std::ops::Range<u64> = 0..40;

impl Story {
    /// Reserves the upper half of the shard for a new child. Returns what the parent will say once it has ceded.
    fn reserve(&mut self, parent: u32) -> Ownership {
        let (parent, child) = (ShardId(parent), ShardId(self.map.shards.len() as u32));
        let whole = self.map.ranges.of(parent).unwrap();
        let range = HashRange { first: whole.first.midpoint(whole.last) + 1, ..whole };
        let tenures = [self.map.ranges.tenures(), &[Tenure::Pending { parent, range }]].concat();
        self.map.shards.push(self.map.catalog.clone());
        self.set_ranges(|_| Ranges::new(tenures).ok());
        Ownership { epoch: self.map.ranges.with_opened(child).unwrap().epoch(parent), heir: Some(child) }
    }

    fn split(&mut self, parent: u32) -> Ownership {
        let said = self.reserve(parent);
        self.set_ranges(|it| it.with_opened(said.heir?));
        said
    }

    fn set_ranges(&mut self, change: impl FnOnce(&Ranges) -> Option<Ranges>) {
        self.map.ranges = change(&self.map.ranges).unwrap();
        self.map.version += 1;
    }

    fn send_map(&mut self) {
        self.core.handle_response(self.now, &"a".into(), Response::bare(0, Ok(self.whole_map())));
        self.settle();
    }

    fn push_ids(&mut self, routes: &WorkerMap, ids: &[u64], number: Option<u64>) {
        let gradients = Gradients { table: &table(1, 1), ids, values: &vec![1.0; ids.len()] };
        let plan = PushPlan::new(routes, &[gradients]).unwrap();
        let plan = number.into_iter().fold(plan, PushPlan::numbered);
        self.core.push(self.now, &plan, Skip::Nothing).unwrap();
        self.settle();
    }

    /// One shard, which has saved a push, and has yet to answer the next one.
    fn with_push_under_way(ids: &[u64]) -> (Self, Sent) {
        let (mut story, _) = Self::pushing(1, Limits::default());
        let [first] = story.expect();
        story.reply(&first, saved());
        story.push_ids(&story.routes(), ids, None);
        let [second] = story.expect();
        story.ended.clear();
        (story, second)
    }

    #[track_caller]
    fn report(&mut self) -> PushReport {
        let Some(Output::Pushed(_, report)) = self.ended.pop() else { panic!("the push has not ended") };
        report
    }

    /// Asserts that each request is for its shard as the client knows it, and that they have each ID once.
    #[track_caller]
    fn assert_dealt(&self, requests: &[Sent], expected: &[u64]) {
        let map = self.core.map().unwrap();
        for sent @ (_, Request { epoch, op, .. }) in requests {
            assert!(*epoch == map.ranges.epoch_for(op) && *epoch != Epoch::NONE);
            assert!(ids_of(sent).iter().all(|id| Some(map.shard_of(*id)) == op.shard()));
        }
        let mut all = Vec::from_iter(requests.iter().flat_map(ids_of));
        all.sort_unstable();
        assert_eq!(all, expected);
    }
}

fn ids_of(sent: &Sent) -> Vec<u64> {
    let (Op::Push { batch, .. } | Op::Pull { keys: batch, .. }) = &sent.1.op else { panic!("{sent:?}") };
    batch::sections(batch).flat_map(|it| it.unwrap().ids).map(|id| u64::from_le_bytes(*id)).collect()
}

fn all_ids() -> Vec<u64> {
    IDS.collect()
}

fn wrong(said: Ownership) -> Result<Answer, Decline> {
    Err(Decline::WrongEpoch(said))
}

/// Each row holds its ID.
fn rows_for(sent: &Sent) -> Result<Answer, Decline> {
    Ok(Answer::Rows(ids_of(sent).iter().flat_map(|id| (*id as f32).to_le_bytes()).collect()))
}

#[test]
fn a_parents_word_divides_a_push_under_its_old_tag_and_a_late_answer_to_the_whole_is_ignored() {
    let (mut story, whole) = Story::with_push_under_way(&all_ids());
    let said = story.reserve(0);
    story.send_map();
    story.running.clear();
    story.reply(&whole, wrong(said));
    let halves: [_; 2] = story.expect();
    story.assert_dealt(&halves, &all_ids());
    assert_eq!(halves.each_ref().map(tag), [tag(&whole); 2]);
    let claims = |it: &Sent| if let Op::Push { claims, .. } = &it.1.op { claims.to_vec() } else { panic!() };
    assert_eq!(claims(&whole).len(), 1);
    assert_eq!(halves.each_ref().map(claims), [claims(&whole), claims(&whole)]);

    story.reply(&whole, saved());
    story.reply(&halves[0], saved());
    story.reply(&halves[1], Ok(Answer::Refused(Refusal::OutOfMemory)));
    let refused = Outcome::Refused(Refusal::OutOfMemory);
    assert_eq!(story.report().shards, [(ShardId(0), SAVED), (ShardId(1), refused)]);
    assert_eq!((story.core.stats().window_bytes, story.core.stats().unacknowledged_pushes), (0, 0));
}

#[test]
fn a_client_that_slept_through_three_splits_uses_up_its_number_on_every_heir() {
    let (mut story, whole) = Story::with_push_under_way(&[7]);
    let [.., said] = [0, 1, 0].map(|parent| story.split(parent));
    story.reply(&whole, wrong(said));
    story.send_map();
    let (empty, full): (Vec<_>, Vec<_>) = story.take().into_iter().partition(|it| ids_of(it).is_empty());
    assert_eq!(Vec::from_iter(empty.iter().chain(&full).map(tag)), [tag(&whole); 4]);
    story.assert_dealt(&full, &[7]);
    story.reply(&full[0], saved());
    assert_eq!(story.report().shards, [(story.map.shard_of(7), SAVED)], "it waits for shards without rows");
}

#[test]
fn a_newer_map_that_still_has_the_child_pending_takes_nothing_back() {
    let (mut story, whole) = Story::with_push_under_way(&all_ids());
    let said = story.reserve(0);
    story.reply(&whole, wrong(said));
    story.send_map();
    story.expect::<2>();
    story.map.version += 1;
    story.send_map();
    assert!(story.ended.is_empty() && story.core.map().unwrap().shard_ids().count() == 2);
}

#[test]
fn a_child_that_was_given_up_is_not_taken_for_the_heir() {
    let (mut story, whole) = Story::with_push_under_way(&all_ids());
    story.reserve(0);
    story.send_map();
    story.set_ranges(|it| it.with_abandoned(ShardId(1)));
    let said = story.reserve(0);
    story.reply(&whole, wrong(said));
    story.send_map();
    assert_eq!(story.expect().map(|it| it.1.op.shard().unwrap().0), [0, 2]);
}

#[test]
fn when_a_split_is_undone_sent_halves_are_in_doubt_and_the_rest_get_a_new_session() {
    let (mut story, whole) = Story::with_push_under_way(&[7]);
    story.reply(&whole, saved());
    story.split(0);
    story.send_map();
    story.push_ids(&story.routes(), &all_ids(), None);
    let [low, _opening_of_the_child] = story.expect();
    let all = HashRange { first: 0, last: u64::MAX };
    story.set_ranges(|_| Ranges::new(vec![Tenure::Owns(all), Tenure::Abandoned]).ok());
    story.send_map();
    let [opening] = story.expect();
    story.reply(&opening, session(&opening, 20));
    let [high] = story.expect();
    assert_eq!((tag(&high).sequence, ids_of(&low).len() + ids_of(&high).len()), (0, IDS.count()));
    story.reply(&high, saved());
    assert_eq!(story.report().shards, [(ShardId(0), Outcome::InDoubt)]);
}

#[test]
fn a_map_without_a_child_reports_its_pushes_lost_only_if_recover_has_made_it() {
    let (mut story, _) = Story::pushing(1, Limits::default());
    let [first] = story.expect();
    story.reply(&first, saved());
    let rolled_back = story.map.clone();
    story.split(0);
    story.map.lineage = Lineage::starting_at(Position { term: 2, index: 8, reign: Reign(1) });
    story.send_map();
    story.ended.clear();

    story.map = ClusterMap { version: story.map.version + 1, ..rolled_back };
    story.map.lineage = Lineage::starting_at(Position { term: 3, index: 9, reign: Reign(2) });
    story.send_map();
    assert!(story.ended.is_empty(), "the operator may yet keep the child");

    let history = History::after(HistoryId(1), 9, [HistoryId(0)]);
    story.map.lineage = Lineage::starting_at(history.first_position());
    (story.map.version, story.map.catalog.members.history) = (history.first_index, history);
    story.send_map();
    assert!(matches!(story.ended[..], [Output::Lost(ShardId(0))]));
}

#[test]
fn a_deletion_that_was_planned_before_a_split_was_undone_keeps_the_ids_of_both_halves() {
    let mut story = Story::new(1, Limits::default());
    story.split(0);
    story.send_map();
    let plan = PushPlan::edit(&story.routes(), &table(1, 1), &all_ids(), crate::Edit::Delete).unwrap();
    let all = HashRange { first: 0, last: u64::MAX };
    story.set_ranges(|_| Ranges::new(vec![Tenure::Owns(all), Tenure::Abandoned]).ok());
    story.send_map();
    story.core.push(story.now, &plan, Skip::Nothing).unwrap();
    story.settle();
    let [opening] = story.expect();
    story.reply(&opening, session(&opening, 20));
    let pieces = std::mem::take(&mut story.sent);
    story.assert_dealt(&pieces, &all_ids());
}

#[test]
fn a_pull_that_was_laid_out_before_two_splits_lacks_just_the_rows_of_the_heir_that_fails() {
    let mut story = Story::new(1, Limits::default());
    let plan = PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids: &all_ids() }]).unwrap();
    story.split(0);
    story.send_map();
    story.core.pull(story.now, &plan, Skip::Unavailable, Duration::from_secs(1));
    story.settle();
    let [low, _] = story.expect();
    story.split(1);
    story.send_map();
    let [middle, high] = story.expect();
    story.reply(&middle, rows_for(&middle));
    story.reply(&low, rows_for(&low));
    story.assert_dealt(&[low, middle, high.clone()], &all_ids());
    story.wait_ms(1000);

    let Some(Output::Pulled(_, Ok(pulled))) = story.ended.pop() else { panic!("the pull has not ended") };
    let rows = plan.assemble(pulled);
    assert_eq!(Vec::from_iter(rows.outages().iter().map(|it| it.shard)), [ShardId(2)]);
    assert_eq!(rows.available(0), Vec::from_iter(IDS.map(|id| !ids_of(&high).contains(&id))));
    assert_eq!(rows.found(0), rows.available(0));
    for ((id, row), is_there) in IDS.zip(rows.to_vec(0)).zip(rows.available(0)) {
        assert!(if is_there { row == id as f32 } else { row.is_nan() });
    }
}

#[test]
fn a_name_is_taken_on_a_child_that_appears_meanwhile_and_an_older_plans_batch_reaches_it() {
    let mut story = Story::new(1, Limits::default());
    let old_routes = story.routes();
    story.core.writers(story.now, WriterCall::Take("w".into()), FOREVER);
    story.settle();
    let [look] = story.expect();
    story.reply(&look, held_by(None));
    story.expect::<1>();
    story.split(0);
    story.send_map();
    round(&mut story, false);
    assert!(matches!(story.ended[..], [Output::Writers(_, Ok(_))]));

    story.push_ids(&old_routes, &[7], Some(0));
    assert_eq!(story.expect().map(|it| it.1.op.shard().unwrap().0), [0, 1]);
}
